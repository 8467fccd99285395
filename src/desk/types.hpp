// What the parts of the desk have in common.
#pragma once

#include <vector>

#include "local/messages.hpp"

namespace pset {

using ConnectionId = Tagged<struct ConnectionTag, uint64_t>;  // from 1, never reused by one desk

struct DeskReply {
  ConnectionId to;
  ToClient message;
};
using DeskReplies = std::vector<DeskReply>;

}  // namespace pset
