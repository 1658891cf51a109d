"""Runs a cluster, devices, clients and faults, and writes the record."""
