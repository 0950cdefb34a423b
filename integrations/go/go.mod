module tenure.internal/tenure.git/integrations/go

go 1.24
