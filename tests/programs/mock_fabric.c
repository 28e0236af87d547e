/* Stands in for libfabric.so.1 on a host whose only provider has addresses of its own, as cxi and efa have:
 * it accepts no IP address as the source. The real library, at REAL_LIBFABRIC, supplies an IP provider whose
 * address format is hidden until the caller has chosen it. */
#include <dlfcn.h>
#include <rdma/fabric.h>
#include <rdma/fi_errno.h>
#include <stdlib.h>

#define GET_REAL(name) \
  ((__typeof__(&(name)))dlsym(dlopen(getenv("REAL_LIBFABRIC"), RTLD_NOW | RTLD_DEEPBIND), #name))

int fi_getinfo(uint32_t version, const char* node, const char* service, uint64_t flags,
               const struct fi_info* hints, struct fi_info** info) {
  if (node != NULL) return -FI_ENODATA;
  const int status = GET_REAL(fi_getinfo)(version, "127.0.0.1", service, flags | FI_SOURCE, hints, info);
  if (status == 0) {
    (*info)->caps |= FI_REMOTE_COMM;
    (*info)->addr_format = FI_ADDR_EFA;
  }
  return status;
}

struct fi_info* fi_dupinfo(const struct fi_info* info) {
  struct fi_info* copy = GET_REAL(fi_dupinfo)(info);
  if (copy->addr_format == FI_ADDR_EFA) copy->addr_format = FI_SOCKADDR_IN;
  return copy;
}

void fi_freeinfo(struct fi_info* info) { GET_REAL(fi_freeinfo)(info); }
const char* fi_strerror(int errnum) { return GET_REAL(fi_strerror)(errnum); }

int fi_fabric(struct fi_fabric_attr* attr, struct fid_fabric** fabric, void* context) {
  return GET_REAL(fi_fabric)(attr, fabric, context);
}
