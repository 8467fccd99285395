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

}  // namespace pset
