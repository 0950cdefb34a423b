"""The drills of verification/check-runbook."""
