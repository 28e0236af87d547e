"""Benchmarks of table runs and export. Run `python3 -m benchmarks.tables --help` in the repository's root."""
