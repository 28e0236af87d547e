#pragma once

namespace metacomm::mpi {

// False if the program's code cannot call mc_run_ensemble, so that MPI_Init may join the MPI job at once.
bool MayRunEnsemble();
// Whether the code that is loaded now has a call of it.
bool RefersToRunEnsemble();

}  // namespace metacomm::mpi
