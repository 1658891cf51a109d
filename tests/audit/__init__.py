"""A black-box audit: `recorder` drives the real programs under faults, and `checks` judges the record."""
