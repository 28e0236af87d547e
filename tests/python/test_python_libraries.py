"""The static data of the user's compiled libraries equals that of a fresh import, or is declared."""

import sysconfig

import pytest

FORTRAN_SOURCE = """
module routing
  use iso_c_binding
  real(c_double) :: roughness = 1, work(100000)
contains
  subroutine set_roughness(value) bind(c)
    real(c_double), value :: value
    roughness = value
  end subroutine
  real(c_double) function compute_stage(flow) bind(c)
    real(c_double), value :: flow
    if (flow > 1) work(70000) = flow
    compute_stage = roughness * flow
  end function
end module
"""
WRAPPER = """
import ctypes

library = ctypes.CDLL("./librouting.so")
library.compute_stage.restype = ctypes.c_double

def set_roughness(value):
    library.set_roughness(ctypes.c_double(value))

def compute_stage(flow):
    return library.compute_stage(ctypes.c_double(flow))
"""
EXTENSION_SOURCE = """
#include <Python.h>
static double roughness = 1;
static PyObject* set_roughness(PyObject* self, PyObject* value) { roughness = PyFloat_AsDouble(value); Py_RETURN_NONE; }
static PyObject* compute_stage(PyObject* self, PyObject* flow) { return PyFloat_FromDouble(roughness * PyFloat_AsDouble(flow)); }
static PyMethodDef methods[] = {{"set_roughness", set_roughness, METH_O}, {"compute_stage", compute_stage, METH_O}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "routing", NULL, -1, methods};
static PyTypeObject reach_type = {PyVarObject_HEAD_INIT(NULL, 0) "routing.Reach", sizeof(PyObject), .tp_new = PyType_GenericNew};
PyMODINIT_FUNC PyInit_routing(void) {
  PyObject* module = PyModule_Create(&definition);
  PyModule_AddType(module, &reach_type);
  return module;
}
"""  # noqa: E501
SCRIPT = """
    import routing

    with metacomm.Pool(workers=1, per_process=sys.argv[2:]) as pool:
        routing.compute_stage(1.0)
        print(pool.map(routing.compute_stage, [2.0]))
        exec(sys.argv[1])
        print(pool.map(routing.compute_stage, [2.0]))
"""


@pytest.mark.parametrize(
    ("arguments", "is_refused"),
    [
        (["routing.set_roughness(7)"], True),
        (["routing.set_roughness(7); routing.set_roughness(1)"], False),
        (["routing.compute_stage(2)"], True),
        (["routing.compute_stage(2)", "librouting.so"], False),
    ],
    ids=["setting", "restored_setting", "work_array", "declared_work_array"],
)
def test_static_data_of_a_fortran_library_is_compared(workspace, run_script, arguments, is_refused):
    source_path = workspace.write_file("routing.f90", FORTRAN_SOURCE)
    workspace.run_command("gfortran", "-shared", "-fPIC", source_path, "-o", "librouting.so")
    workspace.write_file("routing.py", WRAPPER)
    completed = run_script(SCRIPT, *arguments, expected_status=int(is_refused))
    assert completed.stdout == "[2.0]\n" * (1 if is_refused else 2)
    assert ('per_process=["librouting.so"]' in completed.stderr) == is_refused


def test_interpreters_state_in_an_extension_module_is_no_difference(workspace, run_script):
    source_path, header_directory = (
        workspace.write_file("routing.c", EXTENSION_SOURCE),
        sysconfig.get_path("include"),
    )
    workspace.run_command("cc", "-shared", "-fPIC", "-I", header_directory, source_path, "-o", "routing.so")
    statement = "classes = [routing.Reach] * 5; repr(routing.Reach().__class__)"
    assert run_script(SCRIPT, statement).stdout == "[2.0]\n" * 2
    assert (
        "static data of routing.so"
        in run_script(SCRIPT, "routing.set_roughness(7)", expected_status=1).stderr
    )


def test_library_that_the_function_does_not_reach_is_not_compared(workspace, run_script):
    source_path = workspace.write_file("routing.f90", FORTRAN_SOURCE)
    workspace.run_command("gfortran", "-shared", "-fPIC", source_path, "-o", "librouting.so")
    workspace.write_file("routing.py", WRAPPER)
    run_script(
        "import routing\nrouting.set_roughness(7)\nassert metacomm.Pool(workers=1).map(abs, [-1]) == [1]"
    )
