"""Runs a cluster under load and faults, and records what its clients see. Nothing here judges."""
