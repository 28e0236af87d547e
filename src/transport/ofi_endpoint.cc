#include "transport/ofi_endpoint.h"

#include "base/error.h"

#if __has_include(<rdma/fabric.h>)

#include <dlfcn.h>
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>

#include <array>
#include <csignal>
#include <deque>
#include <utility>

namespace metacomm {
namespace {

constexpr uint32_t kApiVersion = FI_VERSION(1, 9);
constexpr size_t kReceiveBufferCount = 64;
constexpr size_t kCompletionQueueSize = 4096;
constexpr size_t kMaxAddressSize = 256;

// The few exported functions. The rest of the API is inline, and calls through the provider's objects.
struct Library {
  Library() {
    // Some providers' libraries replace the program's signal handlers when they are loaded.
    std::array<struct sigaction, 32> actions{};
    for (size_t number = 1; number < actions.size(); ++number) sigaction(number, nullptr, &actions[number]);
    handle = dlopen("libfabric.so.1", RTLD_NOW | RTLD_LOCAL);
    for (size_t number = 1; number < actions.size(); ++number) sigaction(number, &actions[number], nullptr);
    if (!handle) ThrowLoadError();
    Load(get_info, "fi_getinfo");
    Load(duplicate_info, "fi_dupinfo");
    Load(free_info, "fi_freeinfo");
    Load(open_fabric, "fi_fabric");
    Load(describe_error, "fi_strerror");
  }

  template <typename Function>
  void Load(Function*& function, const char* name) {
    function = reinterpret_cast<Function*>(dlsym(handle, name));
    if (!function) ThrowLoadError();
  }

  [[noreturn]] static void ThrowLoadError() {
    throw Error(ErrorCode::kSystem, std::string("transport ofi needs libfabric: ") + dlerror());
  }

  void* handle;
  decltype(&fi_getinfo) get_info;
  decltype(&fi_dupinfo) duplicate_info;
  decltype(&fi_freeinfo) free_info;
  decltype(&fi_fabric) open_fabric;
  decltype(&fi_strerror) describe_error;
};

const Library& GetLibrary() {
  static const Library library;
  return library;
}

void CheckStatus(ssize_t status, const std::string& operation) {
  if (status < 0)
    throw Error(ErrorCode::kSystem,
                "transport ofi: " + operation + ": " + GetLibrary().describe_error(-status));
}

struct Closer {
  void operator()(fi_info* info) const { GetLibrary().free_info(info); }
  template <typename Object>
  void operator()(Object* object) const {
    fi_close(&object->fid);
  }
};
template <typename Object>
using Handle = std::unique_ptr<Object, Closer>;

// `function` stores the new object through its argument, and returns a status.
template <typename Object, typename Function>
Handle<Object> OpenObject(const std::string& operation, Function&& function) {
  Object* object = nullptr;
  CheckStatus(function(&object), operation);
  return Handle<Object>(object);
}

bool HasIpAddresses(const fi_info& info) {
  return info.addr_format == FI_SOCKADDR || info.addr_format == FI_SOCKADDR_IN ||
         info.addr_format == FI_SOCKADDR_IN6;
}

// libfabric lists the best provider first. One with addresses of its own, such as cxi or efa, does not accept
// an IP address as its source, whereas the others need `host` to choose among the interfaces.
Handle<fi_info> FindProvider(const std::string& host) {
  const Handle<fi_info> hints(GetLibrary().duplicate_info(nullptr));
  hints->caps = FI_MSG;
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  hints->ep_attr->max_msg_size = OfiEndpoint::kMaxDatagramSize;
  hints->domain_attr->mr_mode =
      FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_ENDPOINT;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
  fi_info* list = nullptr;
  if (GetLibrary().get_info(kApiVersion, nullptr, nullptr, 0, hints.get(), &list) == 0) {
    const Handle<fi_info> candidates(std::exchange(list, nullptr));
    for (const fi_info* info = candidates.get(); info != nullptr && !HasIpAddresses(*info);
         info = info->next) {
      if ((info->caps & FI_REMOTE_COMM) != 0) return Handle<fi_info>(GetLibrary().duplicate_info(info));
    }
  }
  CheckStatus(GetLibrary().get_info(kApiVersion, host.c_str(), nullptr, FI_SOURCE, hints.get(), &list),
              "no libfabric provider for address " + host + " (check FI_PROVIDER)");
  return Handle<fi_info>(list);
}

class FabricEndpoint final : public OfiEndpoint {
 public:
  FabricEndpoint(Handle<fi_info> info, Handlers handlers)
      : handlers_(std::move(handlers)), info_(std::move(info)) {
    fabric_ = OpenObject<fid_fabric>("fi_fabric", [&](auto result) {
      return GetLibrary().open_fabric(info_->fabric_attr, result, nullptr);
    });
    domain_ = OpenObject<fid_domain>(
        "fi_domain", [&](auto result) { return fi_domain(fabric_.get(), info_.get(), result, nullptr); });
    fi_av_attr address_attributes{.type = FI_AV_UNSPEC};
    addresses_ = OpenObject<fid_av>("fi_av_open", [&](auto result) {
      return fi_av_open(domain_.get(), &address_attributes, result, nullptr);
    });
    queue_ = OpenObject<fid_cq>("fi_cq_open", [&](auto result) {
      fi_cq_attr attributes{.size = kCompletionQueueSize, .format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_FD};
      if (fi_cq_open(domain_.get(), &attributes, result, nullptr) == 0) return 0;
      attributes.wait_obj = FI_WAIT_NONE;
      return fi_cq_open(domain_.get(), &attributes, result, nullptr);
    });
    endpoint_ = OpenObject<fid_ep>(
        "fi_endpoint", [&](auto result) { return fi_endpoint(domain_.get(), info_.get(), result, nullptr); });
    CheckStatus(fi_ep_bind(endpoint_.get(), &addresses_->fid, 0), "fi_ep_bind");
    CheckStatus(fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "fi_ep_bind");
    CheckStatus(fi_enable(endpoint_.get()), "fi_enable");
    if (fi_control(&queue_->fid, FI_GETWAIT, &wait_descriptor_) != 0) wait_descriptor_ = -1;
    for (size_t index = 0; index < kReceiveBufferCount; ++index)
      idle_receive_buffers_.push_back(AddBuffer(true));
    PostReceives();
  }

  std::string GetProviderName() const override { return info_->fabric_attr->prov_name; }

  std::string GetDomainName() const override { return info_->domain_attr->name; }

  Bytes GetAddress() const override {
    Bytes address(kMaxAddressSize);
    size_t size = address.size();
    CheckStatus(fi_getname(&endpoint_->fid, address.data(), &size), "fi_getname");
    address.resize(size);
    return address;
  }

  PeerHandle AddPeer(ByteView address) override {
    // The provider reads as many bytes as its format has.
    Bytes padded(address.begin(), address.end());
    padded.resize(kMaxAddressSize + 1);
    fi_addr_t peer = FI_ADDR_NOTAVAIL;
    const int count = fi_av_insert(addresses_.get(), padded.data(), 1, &peer, 0, nullptr);
    CheckStatus(count == 0 ? -FI_EINVAL : count, "fi_av_insert");
    return peer;
  }

  uint8_t* GetSendBuffer() override {
    if (idle_send_buffers_.empty()) idle_send_buffers_.push_back(AddBuffer(false));
    return idle_send_buffers_.back()->bytes.data();
  }

  bool Send(PeerHandle peer, size_t size, uint64_t tag) override {
    Buffer* buffer = idle_send_buffers_.back();
    buffer->tag = tag;
    const ssize_t status =
        fi_send(endpoint_.get(), buffer->bytes.data(), size, buffer->descriptor, peer, buffer);
    if (status == -FI_EAGAIN) return false;
    if (status == 0) {
      idle_send_buffers_.pop_back();
    } else {
      failed_tags_.push_back(tag);
    }
    return true;
  }

  bool Poll() override {
    const bool has_failures = !failed_tags_.empty();
    for (const uint64_t tag : std::exchange(failed_tags_, {})) handlers_.on_sent(tag, false);
    std::array<fi_cq_msg_entry, 16> entries;
    const ssize_t count = fi_cq_read(queue_.get(), entries.data(), entries.size());
    if (count == -FI_EAVAIL) {
      fi_cq_err_entry entry{};
      if (fi_cq_readerr(queue_.get(), &entry, 0) > 0 && entry.op_context)
        HandleCompletion(entry.op_context, 0, false);
    } else if (count != -FI_EAGAIN) {
      CheckStatus(count, "fi_cq_read");
    }
    for (ssize_t index = 0; index < count; ++index)
      HandleCompletion(entries[index].op_context, entries[index].len, true);
    PostReceives();
    return has_failures || count != -FI_EAGAIN;
  }

  int GetWaitDescriptor() const override { return wait_descriptor_; }

  bool TryWait() override {
    fid* queue = &queue_->fid;
    return failed_tags_.empty() && fi_trywait(fabric_.get(), &queue, 1) == FI_SUCCESS;
  }

 private:
  struct Buffer {
    fi_context2 context;  // First, because the provider uses the start of an operation's context.
    bool is_for_receiving;
    uint64_t tag;
    Handle<fid_mr> region;
    void* descriptor;
    std::array<uint8_t, kMaxDatagramSize> bytes;
  };

  Buffer* AddBuffer(bool is_for_receiving) {
    Buffer& buffer = buffers_.emplace_back();
    buffer.is_for_receiving = is_for_receiving;
    if ((info_->domain_attr->mr_mode & FI_MR_LOCAL) != 0) {
      buffer.region = OpenObject<fid_mr>("fi_mr_reg", [&](auto result) {
        return fi_mr_reg(domain_.get(), buffer.bytes.data(), buffer.bytes.size(), FI_SEND | FI_RECV, 0,
                         buffers_.size(), 0, result, nullptr);
      });
      if ((info_->domain_attr->mr_mode & FI_MR_ENDPOINT) != 0) {
        CheckStatus(fi_mr_bind(buffer.region.get(), &endpoint_->fid, 0), "fi_mr_bind");
        CheckStatus(fi_mr_enable(buffer.region.get()), "fi_mr_enable");
      }
      buffer.descriptor = fi_mr_desc(buffer.region.get());
    }
    return &buffer;
  }

  void PostReceives() {
    for (; !idle_receive_buffers_.empty(); idle_receive_buffers_.pop_back()) {
      Buffer* buffer = idle_receive_buffers_.back();
      const ssize_t status = fi_recv(endpoint_.get(), buffer->bytes.data(), buffer->bytes.size(),
                                     buffer->descriptor, FI_ADDR_UNSPEC, buffer);
      if (status == -FI_EAGAIN) return;
      CheckStatus(status, "fi_recv");
    }
  }

  void HandleCompletion(void* context, size_t size, bool has_succeeded) {
    auto* buffer = static_cast<Buffer*>(context);
    (buffer->is_for_receiving ? idle_receive_buffers_ : idle_send_buffers_).push_back(buffer);
    if (!buffer->is_for_receiving) {
      handlers_.on_sent(buffer->tag, has_succeeded);
    } else if (has_succeeded) {
      handlers_.on_datagram({buffer->bytes.data(), size});
    }
  }

  const Handlers handlers_;
  const Handle<fi_info> info_;
  Handle<fid_fabric> fabric_;
  Handle<fid_domain> domain_;
  Handle<fid_av> addresses_;
  Handle<fid_cq> queue_;
  std::deque<Buffer> buffers_;
  Handle<fid_ep> endpoint_;  // Closed first, which ends the provider's use of the buffers.
  int wait_descriptor_ = -1;
  std::vector<Buffer*> idle_receive_buffers_;
  std::vector<Buffer*> idle_send_buffers_;
  std::vector<uint64_t> failed_tags_;
};

}  // namespace

std::unique_ptr<OfiEndpoint> OpenOfiEndpoint(const std::string& host, OfiEndpoint::Handlers handlers) {
  Handle<fi_info> info = FindProvider(host);
  if (std::string_view(info->fabric_attr->prov_name) == "shm") return nullptr;
  return std::make_unique<FabricEndpoint>(std::move(info), std::move(handlers));
}

}  // namespace metacomm

#else

std::unique_ptr<metacomm::OfiEndpoint> metacomm::OpenOfiEndpoint(const std::string&, OfiEndpoint::Handlers) {
  throw Error(ErrorCode::kSystem,
              "transport ofi is not available: metacomm was built without the libfabric headers");
}

#endif
