"""Output directories that earlier releases wrote, which every later release must open and resume."""
