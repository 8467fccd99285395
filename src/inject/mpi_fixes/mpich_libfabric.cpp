// The last barrier's stand-ins for libfabric's TCP provider: see mpich_finalize.hpp.
//
// libfabric exports only the call that opens a fabric. Each object points to tables of functions,
// whose layout is its binary interface. So we give MPICH's fabric a table of our own, and through
// that its domains, and then its endpoints.
#include <algorithm>
#include <array>
#include <cerrno>
#include <string_view>

#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/mpi_fixes/mpich_finalize.hpp"

namespace pset::mend {
namespace {

struct Table {
  size_t size;  // in bytes, of what the library has
  std::array<void*, 63> functions;
};

// The first fields of fid_fabric, fid_domain, fid_cq and fid_ep.
struct Object {
  size_t kind;
  void* context;
  const Table* common;  // fi_ops
  const Table* own;     // such as fi_ops_domain
};

// The first fields of fi_fabric_attr.
struct FabricAttributes {
  Object* fabric;
  const char* name;
  const char* provider;
};

// Positions in the tables.
constexpr size_t kClose = 0;
constexpr size_t kOpenDomain = 0;
constexpr size_t kOpenQueue = 1;
constexpr size_t kOpenEndpoint = 2;
constexpr size_t kReadQueue = 0;

// A copy of a provider's table, for all of its objects of one kind.
class StandIn {
 public:
  template <typename Function>
  void put(const Table*& table, size_t position, Function* ours) {
    if (original_ == nullptr) {
      original_ = table;
      std::memcpy(&copy_, table, std::min(table->size, sizeof copy_));
    }
    if (table != original_ && table != &copy_) return;
    copy_.functions[position] = reinterpret_cast<void*>(ours);
    table = &copy_;
  }

  template <typename... Arguments>
  int call_original(size_t position, Arguments... arguments) const {
    return reinterpret_cast<int (*)(Arguments...)>(original_->functions[position])(arguments...);
  }

 private:
  const Table* original_ = nullptr;
  Table copy_{};
};

StandIn for_fabrics;
StandIn for_domains;
StandIn for_endpoints;

// A read of no entries moves messages on, and takes nothing from MPICH.
bool poll_queue(void* queue) {
  using Read = ssize_t(void*, void*, size_t);
  reinterpret_cast<Read*>(static_cast<Object*>(queue)->own->functions[kReadQueue])(queue, nullptr,
                                                                                   0);
  return false;
}

// With this provider, MPICH closes endpoints only as it finalizes.
int close_endpoint(Object* endpoint) {
  pass_last_barrier();
  return for_endpoints.call_original(kClose, endpoint);
}

int open_endpoint(Object* domain, void* facts, Object** endpoint, void* context) {
  const int error = for_domains.call_original(kOpenEndpoint, domain, facts, endpoint, context);
  if (error != 0) return error;
  for_endpoints.put((*endpoint)->common, kClose, close_endpoint);
  announce_last_barrier();
  return 0;
}

int open_queue(Object* domain, void* attributes, Object** queue, void* context) {
  const int error = for_domains.call_original(kOpenQueue, domain, attributes, queue, context);
  if (error == 0) poll_in_last_barrier(poll_queue, *queue);
  return error;
}

int open_domain(Object* fabric, void* facts, Object** domain, void* context) {
  const int error = for_fabrics.call_original(kOpenDomain, fabric, facts, domain, context);
  if (error != 0) return error;
  for_domains.put((*domain)->own, kOpenQueue, open_queue);
  for_domains.put((*domain)->own, kOpenEndpoint, open_endpoint);
  return 0;
}

bool is_tcp(const char* provider) {
  const std::string_view name = provider != nullptr ? provider : "";
  return name.starts_with("tcp") || name.starts_with("net");
}

}  // namespace

PSET_EXPORTED int fi_fabric(FabricAttributes* attributes, Object** fabric, void* context) {
  const void* caller = __builtin_return_address(0);
  auto* const open = next_for<decltype(fi_fabric)>(caller, __func__);
  if (open == nullptr) return -ENOSYS;
  const int error = open(attributes, fabric, context);
  if (error == 0 && launcher().world_size > 1 && is_mpich(caller) && is_tcp(attributes->provider))
    for_fabrics.put((*fabric)->own, kOpenDomain, open_domain);
  return error;
}

}  // namespace pset::mend
