"""All that the client knows about earlier releases."""

# By the module and name in a stored pickle: where that definition is now.
MOVED_DEFINITIONS = {
    (f"metacomm._function.{module_name}", name): ("metacomm._upgrade.stored_functions", name)
    for module_name, name in [
        ("decorator_state", "ContainerUpdater"),
        ("generator_copies", "GeneratorCopy"),
        ("unpacking", "get_cell"),
        ("unpacking", "get_wrapper"),
    ]
}
