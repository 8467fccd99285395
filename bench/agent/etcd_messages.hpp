// etcd's calls, and its messages up to the last field that is needed.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.hpp"

namespace pset::bench {

constexpr std::string_view kPut = "/etcdserverpb.KV/Put";
constexpr std::string_view kRange = "/etcdserverpb.KV/Range";
constexpr std::string_view kWatch = "/etcdserverpb.Watch/Watch";
constexpr std::string_view kGrant = "/etcdserverpb.Lease/LeaseGrant";
constexpr std::string_view kKeepAlive = "/etcdserverpb.Lease/LeaseKeepAlive";

struct Header {
  uint64_t cluster_id = 0, member_id = 0, revision = 0;
  PSET_FIELDS(cluster_id, member_id, revision)
};
struct KeyValue {
  std::string key;
  uint64_t create_revision = 0, mod_revision = 0, version = 0;
  std::string value;
  PSET_FIELDS(key, create_revision, mod_revision, version, value)
};
struct PutRequest {
  std::string key, value;
  uint64_t lease = 0;
  PSET_FIELDS(key, value, lease)
};
struct GrantRequest {
  uint64_t seconds = 0;
  PSET_FIELDS(seconds)
};
struct KeepAliveRequest {
  uint64_t lease = 0;
  PSET_FIELDS(lease)
};
struct LeaseResponse {
  Header header;
  uint64_t lease = 0, seconds = 0;
  PSET_FIELDS(header, lease, seconds)
};
struct PutResponse {
  Header header;
  PSET_FIELDS(header)
};
struct Key {  // begins both a RangeRequest and a WatchCreateRequest
  std::string key;
  PSET_FIELDS(key)
};
struct RangeResponse {
  Header header;
  std::vector<KeyValue> kvs;
  PSET_FIELDS(header, kvs)
};
struct WatchRequest {
  Key create;
  PSET_FIELDS(create)
};
struct Event {
  uint32_t type = 0;
  KeyValue kv;
  PSET_FIELDS(type, kv)
};
struct WatchResponse {
  Header header;
  bool created = false, canceled = false;
  std::string cancel_reason;
  uint64_t unused = 0;
  std::vector<Event> events;
  PSET_FIELDS(header, unused, created, canceled, unused, cancel_reason, unused, unused, unused,
              unused, events)
};

}  // namespace pset::bench
