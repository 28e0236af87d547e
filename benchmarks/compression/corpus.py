"""The data sets of the compression benchmark."""

from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy

PRECISION = 0.001
MODEL_FILES = {
    "raven": ["Hydrographs.csv", "WatershedStorage.csv", "Hydrographs.nc", "WatershedStorage.nc"],
    "landlab": ["depth.asc", "depth.nc"],
    "anuga": ["flood.sww", "deflated.nc"],
    "modflow": ["model.hds"],
}
HELD_OUT_FILES = (
    "swmm.rpt swmm.out flows.prn flows.csv flows.csv.gz depth.nc depth.tif depth_predictor.tif depth.unf"
)
REPORT_FILES = {
    "reports and logs": "model.lst mfsim.lst solver.csv budget.csv run.log prose.txt series.xml records.json "
    "flooded.geojson summary.json",
    "integer grids and records": "classes.asc classes.bil classes.npy classes.png millimetres.bil "
    "model.cbc flows.sqlite",
    "nearly constant files": "modflow.out score.txt",
}
INPUT_FILES = [("raven_rain", "model.rvt"), ("modflow_rain", "model.rcha"), ("held_out", "swmm.inp")]


@dataclass(frozen=True)
class DataSet:
    group: str
    directory: Path  # Has one directory for each member.
    file_name: str = ""  # Empty for the model's typed arrays.
    value_type: str = ""  # Empty to keep the arrays' own.
    precision: float = 0
    is_input: bool = False

    def format_name(self) -> str:
        return f"{self.directory.name} {self.file_name or self.value_type}".strip()

    def list_members(self) -> list[Path]:
        return sorted(self.directory.glob("[0-9]*"), key=lambda path: int(path.name))

    def read_arrays(self, member: Path) -> list[numpy.ndarray]:
        model = self.directory.name.split("_")[0]
        if model == "raven":
            arrays = read_variables(member / "Hydrographs.nc", ["q_sim"])
        elif model == "anuga":
            names = [name + suffix for suffix in ("_c", "") for name in ("stage", "xmomentum", "ymomentum")]
            arrays = read_variables(member / "flood.sww", names)
        elif model == "modflow":
            arrays = [
                numpy.fromfile(member / "model.hds", [("header", "V52"), ("head", "f8", (40, 50))])["head"]
            ]
        else:
            arrays = [numpy.load(member / "depth.npy")]
        return [numpy.ascontiguousarray(array, self.value_type or None) for array in arrays]


def read_variables(path: Path, names: list[str]) -> list[numpy.ndarray]:
    with netCDF4.Dataset(path) as data_set:
        data_set.set_auto_mask(False)
        return [numpy.squeeze(data_set[name][:]) for name in names]


def list_data_sets(corpus: Path) -> list[DataSet]:
    data_sets = []
    for variant, rainfall in ("shared", "shared rainfall"), ("rain", "own rainfall"):
        for model, file_names in MODEL_FILES.items():
            directory = corpus / f"{model}_{variant}"
            data_sets += [DataSet(f"files, {rainfall}", directory, name) for name in file_names]
            value_types = ["float32"] if model == "anuga" else ["float32", "float64"]
            data_sets += [DataSet("typed arrays", directory, value_type=name) for name in value_types]
            data_sets.append(DataSet(f"precision {PRECISION}", directory, precision=PRECISION))
    data_sets += [DataSet("held-out files", corpus / "held_out", name) for name in HELD_OUT_FILES.split()]
    for group, names in REPORT_FILES.items():
        data_sets += [DataSet(group, corpus / "reports", name) for name in names.split()]
    data_sets += [
        DataSet("inputs", corpus / directory, name, is_input=True) for directory, name in INPUT_FILES
    ]
    return sorted(
        (data_set for data_set in data_sets if data_set.directory.exists()), key=lambda item: item.group
    )
