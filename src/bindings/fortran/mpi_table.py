"""Reads mpi.h, whose constants and prototypes are the one table from which the Fortran bindings come."""

import re
from dataclasses import dataclass, replace

HANDLE_TYPES = {
    1: "MPI_Comm",
    2: "MPI_Group",
    3: "MPI_Datatype",
    4: "MPI_Op",
    5: "MPI_Errhandler",
    6: "MPI_Request",
    7: "MPI_Message",
    9: "MPI_Info",
}
# C only. MPI_Type_extent would need a default INTEGER, and MPI_COMM_DUP_FN is a callback.
OMITTED_CALLS = {"MPI_Type_extent", "MPI_COMM_DUP_FN"}
# Their Fortran semantics differ from C's, so special_calls.cc defines them.
SPECIAL_CALLS = {"MPI_Buffer_detach", "MPI_Comm_create_keyval", "MPI_Comm_get_attr", "MPI_Comm_set_attr"}
# Older names whose Fortran arguments are those of the current name.
ALIASES = {
    "MPI_Errhandler_create": "MPI_Comm_create_errhandler",
    "MPI_Errhandler_set": "MPI_Comm_set_errhandler",
    "MPI_Errhandler_get": "MPI_Comm_get_errhandler",
}
# The kinds that the C type does not determine, by parameter name.
KINDS_BY_NAME = {
    "argc": "absent",
    "argv": "absent",
    "flag": "logical",
    "commute": "logical",
    "index": "index",
    "array_of_indices": "index",
    "attribute_val": "MPI_Aint",
    "extra_state": "MPI_Aint",
}


@dataclass(frozen=True)
class Parameter:
    name: str
    kind: str  # A C type name, or absent, buffer, index, logical or string.
    is_input: bool
    is_by_value: bool
    dimensions: str  # In Fortran syntax; empty for a scalar.


@dataclass(frozen=True)
class Call:
    name: str
    c_name: str
    result_type: str  # "int" for a subroutine with an error code.
    parameters: tuple[Parameter, ...]

    @property
    def fortran_parameters(self) -> list[Parameter]:
        return [parameter for parameter in self.parameters if parameter.kind != "absent"]


@dataclass(frozen=True)
class Constant:
    name: str
    value: int
    handle_type: str | None


def parse_parameter(call_name: str, text: str) -> Parameter:
    match = re.fullmatch(r"(const )?(\w+) ?(\**) ?(\w+)(\[\])?(\[3\])?", text.strip())
    if not match:
        raise ValueError(f"{call_name}: cannot parse parameter {text!r}")
    const, c_type, pointer, name, array, triple = match.groups()
    kind = {"void": "buffer", "char": "string"}.get(c_type, c_type)
    if call_name != "MPIX_Comm_agree":  # Its flag is an integer.
        kind = KINDS_BY_NAME.get(name, kind)
    is_by_value = not pointer and not array
    is_input = (
        bool(const) or is_by_value or (kind == "MPI_Aint" and c_type == "void" and "get" not in call_name)
    )
    return Parameter(name, kind, is_input, is_by_value, "3, *" if triple else "*" if array else "")


def parse_calls(header: str) -> list[Call]:
    calls = {}
    for result_type, name, text in re.findall(
        r"^(int|double|MPI_Aint) (MPIX?_\w+)\(([^)]*)\);", header, re.M
    ):
        if name not in OMITTED_CALLS:
            texts = [] if text == "void" else text.split(",")
            calls[name] = Call(name, name, result_type, tuple(parse_parameter(name, part) for part in texts))
    return [*calls.values(), *(replace(calls[name], name=alias) for alias, name in ALIASES.items())]


def parse_constants(header: str) -> list[Constant]:
    null_types = {f"{name.upper()}_NULL": name for name in HANDLE_TYPES.values()}
    values: dict[str, int] = {}
    for name, text in re.findall(r"^#define (MPIX?_[A-Z0-9_]+) \(?(-?\w+)\)?$", header, re.M):
        values[name] = values[text] if text in values else int(text, 0)
    return [
        Constant(name, value, null_types.get(name) or HANDLE_TYPES.get(value >> 24))
        for name, value in values.items()
    ]
