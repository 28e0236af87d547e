"""Random job shapes on real processes."""
