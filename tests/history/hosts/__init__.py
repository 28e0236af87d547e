"""Histories with faults of whole hosts. Each runs in its own network, mount and process namespaces."""
