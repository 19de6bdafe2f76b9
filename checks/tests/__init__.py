"""Doctored histories that the judge must reject."""
