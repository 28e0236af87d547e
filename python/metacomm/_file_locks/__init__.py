"""Keeps units apart that use one file, such as a model's input file with a fixed name.

Workers share the user's files. An audit hook sees what Python code opens, and locks each path that a unit
overwrites until the unit ends. What a child program writes is found by the stamps of the files that the
function names; the unit is then repeated while no other runs. See journal/python-shared-files.md.
"""
