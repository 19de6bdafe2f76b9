"""Backtrail's plug-in for the OpenTelemetry SDK."""

from .plugin import install

__all__ = ["install"]
