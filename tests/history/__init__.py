"""Records what client programs send and get back under random faults, and checks it against each promise."""
