/* The subset of MPI 3.1, with the ULFM fault-tolerance extension, that metacomm implements.
   Handles are integers with the same values in C and Fortran; bits 24 to 30 give the kind of object. */
#ifndef METACOMM_MPI_H
#define METACOMM_MPI_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define METACOMM_MPI 1
#define MPI_VERSION 3
#define MPI_SUBVERSION 1

typedef ptrdiff_t MPI_Aint;
typedef long long MPI_Offset;
typedef long long MPI_Count;
typedef int MPI_Fint;

typedef int MPI_Comm;
typedef int MPI_Group;
typedef int MPI_Datatype;
typedef int MPI_Op;
typedef int MPI_Errhandler;
typedef int MPI_Request;
typedef int MPI_Message;
typedef int MPI_Info;

typedef struct MPI_Status {
  int MPI_SOURCE;
  int MPI_TAG;
  int MPI_ERROR;
  int private_is_cancelled;
  unsigned private_size_high, private_size_low; /* The message's size in this process's layout. */
} MPI_Status;

#define MPI_COMM_NULL 0
#define MPI_GROUP_NULL 0
#define MPI_DATATYPE_NULL 0
#define MPI_OP_NULL 0
#define MPI_ERRHANDLER_NULL 0
#define MPI_REQUEST_NULL 0
#define MPI_MESSAGE_NULL 0
#define MPI_INFO_NULL 0

#define MPI_COMM_WORLD 0x01000000
#define MPI_COMM_SELF 0x01000001
#define MPI_GROUP_EMPTY 0x02000000
#define MPI_ERRORS_ARE_FATAL 0x05000000
#define MPI_ERRORS_RETURN 0x05000001
#define MPI_MESSAGE_NO_PROC 0x07000000

#define MPI_KEYVAL_INVALID 0
#define MPI_TAG_UB 0x08000000
#define MPI_HOST 0x08000001
#define MPI_IO 0x08000002
#define MPI_WTIME_IS_GLOBAL 0x08000003
#define MPI_UNIVERSE_SIZE 0x08000004
#define MPI_APPNUM 0x08000005

#define MPI_CHAR 0x03000000
#define MPI_SIGNED_CHAR 0x03000001
#define MPI_UNSIGNED_CHAR 0x03000002
#define MPI_BYTE 0x03000003
#define MPI_PACKED 0x03000004
#define MPI_WCHAR 0x03000005
#define MPI_SHORT 0x03000006
#define MPI_UNSIGNED_SHORT 0x03000007
#define MPI_INT 0x03000008
#define MPI_UNSIGNED 0x03000009
#define MPI_LONG 0x0300000a
#define MPI_UNSIGNED_LONG 0x0300000b
#define MPI_LONG_LONG 0x0300000c
#define MPI_UNSIGNED_LONG_LONG 0x0300000d
#define MPI_FLOAT 0x0300000e
#define MPI_DOUBLE 0x0300000f
#define MPI_LONG_DOUBLE 0x03000010
#define MPI_C_BOOL 0x03000011
#define MPI_INT8_T 0x03000012
#define MPI_INT16_T 0x03000013
#define MPI_INT32_T 0x03000014
#define MPI_INT64_T 0x03000015
#define MPI_UINT8_T 0x03000016
#define MPI_UINT16_T 0x03000017
#define MPI_UINT32_T 0x03000018
#define MPI_UINT64_T 0x03000019
#define MPI_AINT 0x0300001a
#define MPI_OFFSET 0x0300001b
#define MPI_COUNT 0x0300001c
#define MPI_C_FLOAT_COMPLEX 0x0300001d
#define MPI_C_DOUBLE_COMPLEX 0x0300001e
#define MPI_C_LONG_DOUBLE_COMPLEX 0x0300001f
#define MPI_CXX_BOOL 0x03000020
#define MPI_CXX_FLOAT_COMPLEX 0x03000021
#define MPI_CXX_DOUBLE_COMPLEX 0x03000022
#define MPI_CXX_LONG_DOUBLE_COMPLEX 0x03000023
#define MPI_CHARACTER 0x03000024
#define MPI_LOGICAL 0x03000025
#define MPI_INTEGER 0x03000026
#define MPI_REAL 0x03000027
#define MPI_DOUBLE_PRECISION 0x03000028
#define MPI_COMPLEX 0x03000029
#define MPI_DOUBLE_COMPLEX 0x0300002a
#define MPI_INTEGER1 0x0300002b
#define MPI_INTEGER2 0x0300002c
#define MPI_INTEGER4 0x0300002d
#define MPI_INTEGER8 0x0300002e
#define MPI_REAL4 0x0300002f
#define MPI_REAL8 0x03000030
#define MPI_REAL16 0x03000031
#define MPI_COMPLEX8 0x03000032
#define MPI_COMPLEX16 0x03000033
#define MPI_COMPLEX32 0x03000034
#define MPI_FLOAT_INT 0x03000035
#define MPI_DOUBLE_INT 0x03000036
#define MPI_LONG_INT 0x03000037
#define MPI_2INT 0x03000038
#define MPI_SHORT_INT 0x03000039
#define MPI_LONG_DOUBLE_INT 0x0300003a
#define MPI_2REAL 0x0300003b
#define MPI_2DOUBLE_PRECISION 0x0300003c
#define MPI_2INTEGER 0x0300003d
#define MPI_LONG_LONG_INT MPI_LONG_LONG
#define MPI_C_COMPLEX MPI_C_FLOAT_COMPLEX

#define MPI_MAX 0x04000000
#define MPI_MIN 0x04000001
#define MPI_SUM 0x04000002
#define MPI_PROD 0x04000003
#define MPI_LAND 0x04000004
#define MPI_BAND 0x04000005
#define MPI_LOR 0x04000006
#define MPI_BOR 0x04000007
#define MPI_LXOR 0x04000008
#define MPI_BXOR 0x04000009
#define MPI_MAXLOC 0x0400000a
#define MPI_MINLOC 0x0400000b

#define MPI_SUCCESS 0
#define MPI_ERR_BUFFER 1
#define MPI_ERR_COUNT 2
#define MPI_ERR_TYPE 3
#define MPI_ERR_TAG 4
#define MPI_ERR_COMM 5
#define MPI_ERR_RANK 6
#define MPI_ERR_REQUEST 7
#define MPI_ERR_ROOT 8
#define MPI_ERR_GROUP 9
#define MPI_ERR_OP 10
#define MPI_ERR_TOPOLOGY 11
#define MPI_ERR_DIMS 12
#define MPI_ERR_ARG 13
#define MPI_ERR_UNKNOWN 14
#define MPI_ERR_TRUNCATE 15
#define MPI_ERR_OTHER 16
#define MPI_ERR_INTERN 17
#define MPI_ERR_IN_STATUS 18
#define MPI_ERR_PENDING 19
#define MPI_ERR_KEYVAL 20
#define MPI_ERR_NO_MEM 21
#define MPI_ERR_INFO 22
#define MPI_ERR_CONVERSION 23
#define MPIX_ERR_PROC_FAILED 24
#define MPIX_ERR_PROC_FAILED_PENDING 25
#define MPIX_ERR_REVOKED 26
#define MPI_ERR_LASTCODE 0x3fffffff
#define MPI_ERR_PROC_FAILED MPIX_ERR_PROC_FAILED
#define MPI_ERR_PROC_FAILED_PENDING MPIX_ERR_PROC_FAILED_PENDING
#define MPI_ERR_REVOKED MPIX_ERR_REVOKED

#define MPI_ANY_SOURCE (-1)
#define MPI_ANY_TAG (-1)
#define MPI_PROC_NULL (-2)
#define MPI_UNDEFINED (-32766)
#define MPI_MAX_PROCESSOR_NAME 256
#define MPI_MAX_ERROR_STRING 512
#define MPI_MAX_OBJECT_NAME 128
#define MPI_MAX_LIBRARY_VERSION_STRING 256
#define MPI_BSEND_OVERHEAD 0
#define MPI_IDENT 0
#define MPI_CONGRUENT 1
#define MPI_SIMILAR 2
#define MPI_UNEQUAL 3
#define MPI_THREAD_SINGLE 0
#define MPI_THREAD_FUNNELED 1
#define MPI_THREAD_SERIALIZED 2
#define MPI_THREAD_MULTIPLE 3
#define MPI_ORDER_C 0
#define MPI_ORDER_FORTRAN 1
#define MPI_COMM_TYPE_SHARED 1
#define MPIX_COMM_TYPE_SITE 2

#define MPI_BOTTOM ((void*)0)
#define MPI_IN_PLACE ((void*)1)
#define MPI_STATUS_IGNORE ((MPI_Status*)0)
#define MPI_STATUSES_IGNORE ((MPI_Status*)0)

/* Environment */
int MPI_Init(int* argc, char*** argv);
int MPI_Finalize(void);
int MPI_Abort(MPI_Comm comm, int errorcode);

/* Communicators */
int MPI_Comm_rank(MPI_Comm comm, int* rank);
int MPI_Comm_size(MPI_Comm comm, int* size);

/* Point-to-point communication */
int MPI_Send(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm);
int MPI_Recv(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
             MPI_Status* status);

#ifdef __cplusplus
}
#endif

#endif /* METACOMM_MPI_H */
