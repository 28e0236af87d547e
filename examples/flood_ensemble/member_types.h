/* Describes the structs of member.h to metacomm. Both functions return MC_SUCCESS or an error code. */
#ifndef MEMBER_TYPES_H
#define MEMBER_TYPES_H

#include <metacomm.h>

int create_input_type(MPI_Datatype* input_type);
int create_result_type(MPI_Datatype* result_type);

#endif
