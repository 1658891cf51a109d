"""The operations of clients, one module for each feature."""
