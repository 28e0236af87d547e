"""Ensemble benchmarks of metacomm and its peers. See docs/benchmarks.md."""
