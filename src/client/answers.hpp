// Decides what a call would return at this moment. Nothing here changes any state.
#pragma once

#include "client/session.hpp"

namespace pset {

// Nothing if the call must go on waiting.
[[nodiscard]] std::optional<Answer> judge(const Session& session, const OpenCall& open, Time now);

// When the call gives up if nothing more is heard.
[[nodiscard]] Time give_up_time(const Session& session, const OpenCall& open);

// Why the attachment can't act as one of the job's processes, if it can't.
[[nodiscard]] std::optional<Answer> exclusion(const Attachment& attachment);
// Or as this process, which it once was.
[[nodiscard]] std::optional<Answer> exclusion(const Attachment& attachment, ProcessId as);

// Whether the call has waited for an earlier call's request, whose outcome is not what it asks for:
// a commit whose value has been lowered since or that failed under a former id, or a rejoin that
// came before a leave.
[[nodiscard]] bool needs_own_request(const Session& session, const OpenCall& open);

}  // namespace pset
