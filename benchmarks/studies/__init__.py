"""Studies of several stages on the testbed."""
