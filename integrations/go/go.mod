module tenure.invalid/tenure.git/integrations/go

go 1.24
