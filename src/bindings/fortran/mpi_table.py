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
# C only, or without an interface because their Fortran arguments differ.
OMITTED_CALLS = {
    "MPI_Type_extent",
    "MPI_Type_lb",
    "MPI_Type_ub",
    "MPI_Pcontrol",
    "MPI_COMM_DUP_FN",
    "MPI_Status_c2f",
    "MPI_Status_f2c",
}
# Their Fortran semantics differ from C's, so special_calls.cc and attribute_calls.cc define them.
SPECIAL_CALLS = {"MPI_Buffer_detach"} | {
    f"MPI_{kind}_{name}" for kind in ("Comm", "Type") for name in ("create_keyval", "get_attr", "set_attr")
}
# Older names whose Fortran arguments are those of the current name.
ALIASES = {
    "MPI_Errhandler_create": "MPI_Comm_create_errhandler",
    "MPI_Errhandler_set": "MPI_Comm_set_errhandler",
    "MPI_Errhandler_get": "MPI_Comm_get_errhandler",
    "MPI_Keyval_free": "MPI_Comm_free_keyval",
    "MPI_Attr_delete": "MPI_Comm_delete_attr",
}
# Without their prefix: the predefined callbacks, and the constants of the standard that mpi.h lacks. Implicit
# typing would accept those, so they are declared as procedures that nothing defines.
PROCEDURE_NAMES = """
    2COMPLEX 2DOUBLE_COMPLEX ARGVS_NULL ARGV_NULL COMM_DUP_FN COMM_NULL_COPY_FN COMM_NULL_DELETE_FN COMPLEX4
    CONVERSION_FN_NULL DISPLACEMENT_CURRENT DISTRIBUTE_BLOCK DISTRIBUTE_CYCLIC DISTRIBUTE_DFLT_DARG
    DISTRIBUTE_NONE DUP_FN ERRCODES_IGNORE ERRORS_ABORT ERR_ACCESS ERR_AMODE ERR_ASSERT ERR_BAD_FILE ERR_BASE
    ERR_DISP ERR_DUP_DATAREP ERR_FILE ERR_FILE_EXISTS ERR_FILE_IN_USE ERR_IO ERR_LOCKTYPE ERR_NAME
    ERR_NO_SPACE ERR_NO_SUCH_FILE ERR_PORT ERR_PROC_ABORTED ERR_QUOTA ERR_READ_ONLY ERR_RMA_ATTACH
    ERR_RMA_CONFLICT ERR_RMA_FLAVOR ERR_RMA_RANGE ERR_RMA_SHARED ERR_RMA_SYNC ERR_SERVICE ERR_SESSION ERR_SIZE
    ERR_SPAWN ERR_UNSUPPORTED_DATAREP ERR_VALUE_TOO_LARGE ERR_WIN FILE_NULL INTEGER16 LOCK_EXCLUSIVE
    LOCK_SHARED LOGICAL1 LOGICAL2 LOGICAL4 LOGICAL8 MAX_DATAREP_STRING MAX_PORT_NAME MODE_APPEND MODE_CREATE
    MODE_DELETE_ON_CLOSE MODE_EXCL MODE_NOCHECK MODE_NOPRECEDE MODE_NOPUT MODE_NOSTORE MODE_NOSUCCEED
    MODE_RDONLY MODE_RDWR MODE_SEQUENTIAL MODE_UNIQUE_OPEN MODE_WRONLY NO_OP NULL_COPY_FN NULL_DELETE_FN REAL2
    REPLACE SEEK_CUR SEEK_END SEEK_SET TYPE_DUP_FN TYPE_NULL_COPY_FN TYPE_NULL_DELETE_FN WIN_BASE
    WIN_CREATE_FLAVOR WIN_DISP_UNIT WIN_DUP_FN WIN_FLAVOR_ALLOCATE WIN_FLAVOR_CREATE WIN_FLAVOR_DYNAMIC
    WIN_FLAVOR_SHARED WIN_MODEL WIN_NULL WIN_NULL_COPY_FN WIN_NULL_DELETE_FN WIN_SEPARATE WIN_SIZE WIN_UNIFIED
    BUFFER_AUTOMATIC COMBINER_VALUE_INDEX COMM_TYPE_HW_GUIDED COMM_TYPE_HW_UNGUIDED COMM_TYPE_RESOURCE_GUIDED
    CXX_COMPLEX ERR_ERRHANDLER LOGICAL16 MAX_PSET_NAME_LEN MAX_STRINGTAG_LEN SESSION_NULL
"""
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
    **dict.fromkeys(["high", "periods", "remain_dims", "reorder", "weighted"], "logical"),
    **dict.fromkeys(["weights", "sourceweights", "destweights"], "weights"),
}


@dataclass(frozen=True)
class Parameter:
    name: str
    kind: str  # A C type name, or absent, buffer, index, logical, string or weights.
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

    @property
    def keeps_buffers(self) -> bool:
        """Whether it uses its buffers after it has returned."""
        return {"buffer", "MPI_Request"} <= {parameter.kind for parameter in self.parameters}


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
    if call_name != "MPIX_Comm_agree" and not (array and name == "index"):  # These are plain integers.
        kind = KINDS_BY_NAME.get(name, kind)
    is_by_value = not pointer and not array
    is_input = (
        bool(const) or is_by_value or (kind == "MPI_Aint" and c_type == "void" and "get" not in call_name)
    )
    return Parameter(
        name, kind, is_input, is_by_value, "3, *" if triple else "*" if array or kind == "weights" else ""
    )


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
        if name.endswith("_FN"):
            continue
        values[name] = values[text] if text in values else int(text, 0)
    return [
        Constant(name, value, null_types.get(name) or HANDLE_TYPES.get(value >> 24))
        for name, value in values.items()
    ]
