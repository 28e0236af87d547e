/* Programs written for Open MPI include this header for the MPIX_ fault-tolerance calls, which mpi.h has. */
#ifndef METACOMM_MPI_EXT_H
#define METACOMM_MPI_EXT_H

#include "mpi.h"

#endif /* METACOMM_MPI_EXT_H */
