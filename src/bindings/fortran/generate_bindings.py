"""Writes mpif.h, the modules mpi and mpi_f08, and the C++ entry points that all three call.

The handle and status types of mpi_f08 have the layout of the integers that the other two use, and an absent
optional argument is a null pointer, so one entry point serves every binding.
"""

import argparse
from dataclasses import replace
from pathlib import Path

from mpi_table import (
    HANDLE_TYPES,
    PROCEDURE_NAMES,
    SPECIAL_CALLS,
    Call,
    Constant,
    Parameter,
    parse_calls,
    parse_constants,
)

NOTICE = "Generated from mpi.h by generate_bindings.py."
SCALAR_TYPES = {
    "int": "integer",
    "index": "integer",
    "weights": "integer",
    "logical": "logical",
    "double": "double precision",
    "string": "character(len=*)",
    "MPI_Aint": "integer(MPI_ADDRESS_KIND)",
    "MPI_Count": "integer(MPI_COUNT_KIND)",
}


def format_c_parameter(parameter: Parameter) -> str:
    c_types = {"buffer": "void", "string": "char", "logical": "int", "index": "int", "weights": "int"}
    if parameter.dimensions == "3, *":
        return f"int (*{parameter.name})[3]"
    return f"{c_types.get(parameter.kind, parameter.kind)}* {parameter.name}"


def format_c_argument(parameter: Parameter) -> str:
    name = parameter.name
    input_class = "InfoString" if name in ("key", "value") else "InputString"
    string_class = input_class if parameter.is_input else "OutputString"
    return {
        "absent": "nullptr",
        "buffer": f"TranslateBuffer({name})",
        "string": f"{string_class}({name}, {name}_length)",
        "weights": f"TranslateWeights({name})",
        "MPI_Status": f"TranslateStatus({name})",
    }.get(parameter.kind, f"*{name}" if parameter.is_by_value else name)


def format_entry_point(call: Call) -> list[str]:
    symbol = call.name.lower()
    parameters = [format_c_parameter(parameter) for parameter in call.fortran_parameters]
    invocation = f"{call.c_name}({', '.join(map(format_c_argument, call.parameters))})"
    body = [f"return {invocation};"]
    result_type = call.result_type
    if result_type == "int":
        result_type = "void"
        parameters.append("int* ierror")
        body = [f"ReportError({invocation}, ierror);"]
    for parameter in call.parameters:
        if parameter.kind == "string":
            parameters.append(f"size_t {parameter.name}_length")
        if parameter.kind == "index":
            body.append(f"ConvertIndices({parameter.name}, {'*outcount' if parameter.dimensions else 1});")
    return [
        f"[[gnu::weak]] {result_type} {symbol}_({', '.join(parameters)}) {{",
        *(f"  {statement}" for statement in body),
        "}",
        f"METACOMM_ADD_ALIASES({symbol});",
    ]


def format_descriptor_entry_point(call: Call) -> list[str]:
    """The entry point that the modules use for a call that keeps its buffers."""
    names = [parameter.name for parameter in call.parameters]
    comm = "*comm" if "comm" in names else "MPI_COMM_WORLD"
    parameters = dict(zip(names, map(format_c_parameter, call.parameters), strict=True))
    arguments = dict(zip(names, map(format_c_argument, call.parameters), strict=True))
    body = []
    for name in (parameter.name for parameter in call.parameters if parameter.kind == "buffer"):
        parameters[name] = f"CFI_cdesc_t* {name}"
        arguments[name] = f"TranslateBuffer({name}->base_addr)"
        check = f"RequireContiguous({name}, {comm})"
        if names[1:3] == ["count", "datatype"]:
            body.append(f"const ArraySection section({name}, *count, *datatype, {comm});")
            arguments |= {"count": "section.count", "datatype": "section.datatype"}
            check = "section.error_code"
        body.append(f"if (const int error_code = {check}) return ReportError(error_code, ierror);")
    body.append(f"ReportError({call.c_name}({', '.join(arguments.values())}), ierror);")
    return [
        f"[[gnu::weak]] void {call.name.lower()}_fts_({', '.join(parameters.values())}, int* ierror) {{",
        *(f"  {statement}" for statement in body),
        "}",
        f"METACOMM_ADD_ALIASES({call.name.lower()}_fts);",
    ]


def format_entry_points(calls: list[Call]) -> list[str]:
    lines = [
        f"// {NOTICE}",
        *(f'#include "bindings/fortran/{name}.h"' for name in ("arguments", "array_section")),
    ]
    lines += ["using namespace metacomm::fortran;", 'extern "C" {']
    for call in calls:
        if call.name not in SPECIAL_CALLS:
            lines += format_entry_point(call)
        if call.keeps_buffers:
            lines += format_descriptor_entry_point(call)
    return [*lines, "}"]


def format_declaration(parameter: Parameter, is_f08: bool, has_descriptors: bool) -> list[str]:
    name, kind, dimensions = parameter.name, parameter.kind, parameter.dimensions
    if kind.endswith("_function"):  # Its arguments are the same pointers in Fortran as in C.
        return [f"external :: {name}"]
    if kind == "buffer" and has_descriptors:
        return [f"type(*), dimension(..) :: {name}"]
    if kind == "buffer":
        return [f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}", f"type(*), dimension(*) :: {name}"]
    if kind == "MPI_Status" and not is_f08:
        dimensions = "MPI_STATUS_SIZE, *" if dimensions else "MPI_STATUS_SIZE"
    fortran_type = SCALAR_TYPES.get(kind, f"type({kind})" if is_f08 else "integer")
    intent = ", intent(in)" if parameter.is_input else ""
    return [f"{fortran_type}{intent} :: {name}" + (f"({dimensions})" if dimensions else "")]


def format_interface(call: Call, is_f08: bool) -> list[str]:
    names = [parameter.name for parameter in call.fortran_parameters]
    lines = [
        line
        for parameter in call.fortran_parameters
        for line in format_declaration(parameter, is_f08, call.keeps_buffers)
    ]
    symbol = f"{call.name}_f08" if is_f08 else call.name
    keyword = "subroutine" if call.result_type == "int" else "function"
    if keyword == "subroutine":
        names.append("ierror")
        lines.append(f"integer{', optional' if is_f08 else ''}, intent(out) :: ierror")
    else:
        lines.append(f"{SCALAR_TYPES[call.result_type]} :: {symbol}")
    argument_list = ", &\n".join(names)
    binding = (
        f' bind(C, name="{call.name.lower()}_fts_{"f08_" if is_f08 else ""}")' if call.keeps_buffers else ""
    )
    return [
        f"interface {call.name}" if is_f08 else "interface",
        f"{keyword} {symbol}({argument_list}){binding}",
        "import",
        *lines,
        f"end {keyword}",
        "end interface",
    ]


def format_constants(constants: list[Constant], is_f08: bool) -> list[str]:
    """The lines are short enough for fixed source form, unless is_f08."""
    lines = []
    for constant in constants:
        if is_f08 and constant.handle_type:
            handle = f"{constant.handle_type}({constant.value})"
            lines.append(f"type({constant.handle_type}), parameter :: {constant.name} = {handle}")
        else:
            lines.append(f"integer, parameter :: {constant.name} = {constant.value}")
    status_type = "type(MPI_Status)" if is_f08 else "integer"
    return [
        *lines,
        "logical, parameter :: MPI_SUBARRAYS_SUPPORTED = .false.",
        "logical, parameter :: MPI_ASYNC_PROTECTS_NONBLOCKING = .false.",
        "integer MPI_BOTTOM, MPI_IN_PLACE",
        "integer MPI_UNWEIGHTED(1), MPI_WEIGHTS_EMPTY(1)",
        f"{status_type} MPI_STATUS_IGNORE" + ("" if is_f08 else "(MPI_STATUS_SIZE)"),
        f"{status_type} MPI_STATUSES_IGNORE" + ("(1)" if is_f08 else "(MPI_STATUS_SIZE, 1)"),
        "common /metacomm_buffers/ MPI_BOTTOM, MPI_IN_PLACE",
        "common /metacomm_buffers/ MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY",
        "common /metacomm_statuses/ MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE",
        *(f"external MPI_{name}" for name in PROCEDURE_NAMES.split()),
    ]


def format_include_file(constants: list[Constant], calls: list[Call]) -> list[str]:
    lines = format_constants(constants, is_f08=False)
    for call in calls:
        if call.result_type != "int":
            lines += [
                f"{SCALAR_TYPES[call.result_type]}, external :: {prefix}{call.name}" for prefix in ("", "P")
            ]
    return [f"! {NOTICE}", *(" " * 6 + line for line in lines)]


def format_f08_types() -> tuple[list[str], list[str]]:
    """Returns the declarations and the module procedures."""
    declarations = [
        "type, bind(C) :: MPI_Status",
        "integer(kind(0)) :: MPI_SOURCE, MPI_TAG, MPI_ERROR, private_fields(3)",
        "end type",
    ]
    procedures = []
    for handle_type in HANDLE_TYPES.values():
        declarations += [f"type, bind(C) :: {handle_type}", "integer(kind(0)) :: MPI_VAL", "end type"]
        for operator, suffix in [("==", "is_equal"), ("/=", "is_unequal")]:
            name = f"{handle_type}_{suffix}"
            declarations += [f"interface operator({operator})", f"module procedure {name}", "end interface"]
            procedures += [
                f"elemental logical function {name}(left, right)",
                f"type({handle_type}), intent(in) :: left, right",
                f"{name} = left%MPI_VAL {operator} right%MPI_VAL",
                "end function",
            ]
    return declarations, procedures


def format_module(constants: list[Constant], calls: list[Call], is_f08: bool) -> list[str]:
    name = "mpi_f08" if is_f08 else "mpi"
    types, procedures = format_f08_types() if is_f08 else ([], [])
    return [
        f"! {NOTICE}",
        f"module {name}",
        "implicit none",
        *types,
        *format_constants(constants, is_f08),
        *(line for call in calls for line in format_interface(call, is_f08)),
        *(line for call in calls for line in format_interface(replace(call, name=f"P{call.name}"), is_f08)),
        "contains",
        *procedures,
        "end module",
        f"! Programs written for Open MPI use this module for the MPIX_ calls, which {name} has.",
        f"module {name}_ext",
        "end module",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--header", type=Path, required=True)
    parser.add_argument("--pointer-size", type=int, required=True)
    parser.add_argument("--include-directory", type=Path, required=True)
    parser.add_argument("--source-directory", type=Path, required=True)
    arguments = parser.parse_args()
    header = arguments.header.read_text()
    calls = parse_calls(header)
    fortran_values = {
        "MPI_STATUS_SIZE": 6,
        "MPI_SOURCE": 1,
        "MPI_TAG": 2,
        "MPI_ERROR": 3,
        "MPI_INTEGER_KIND": 4,
    }
    fortran_values |= {"MPI_ADDRESS_KIND": arguments.pointer_size, "MPI_OFFSET_KIND": 8, "MPI_COUNT_KIND": 8}
    constants = parse_constants(header) + [Constant(*item, None) for item in fortran_values.items()]
    outputs = {
        arguments.include_directory / "mpif.h": format_include_file(constants, calls),
        arguments.include_directory / "mpif-ext.h": ["! mpif.h has the MPIX_ constants."],
        arguments.source_directory / "mpi.f90": format_module(constants, calls, is_f08=False),
        arguments.source_directory / "mpi_f08.f90": format_module(constants, calls, is_f08=True),
        arguments.source_directory / "entry_points.cc": format_entry_points(calls),
    }
    for path, lines in outputs.items():
        path.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
