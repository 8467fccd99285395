// DIR/_pset.job says which job a daemon's directory serves, so that other jobs' processes and
// commands keep out of it. It is a copy for them: the log itself says whose it is.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/job_identity.hpp"

namespace pset {

constexpr std::string_view kJobNoteName = "_pset.job";
// While the disk has no room for that: a link whose text has digests of the names, and takes no
// block.
constexpr std::string_view kBriefNoteName = "_pset.job.brief";
// A line for each job whose daemon was refused the directory, with the name that it gave. On a
// full disk the lines are a link's text, and new ones have the name's digest.
constexpr std::string_view kContestedName = "_pset.contested";
// Left by a daemon that was refused the directory though it has the job's name and hosts. It may be
// a second job's, or have been started twice. The directory's own daemon takes it away.
constexpr std::string_view kRefusedName = "_pset.refused";
// On admin.sock this asks for the note, and begins the answer.
constexpr std::string_view kNoteBanner{"\0pset note\n", 11};
// Has a folder for the log of each job that has been set aside.
constexpr std::string_view kEarlierName = "earlier";

// How long a daemon waits for its directory and its port. One whose job has ended has them for up
// to 2.5 s more. Others wait as long for a new job's daemon to try the directory.
constexpr Duration kHandoverTime = std::chrono::seconds(5);

struct JobNote {
  JobIdentity identity;
  std::string scheduled;  // the scheduler's job that the daemon runs in; a joiner's is not its name
  // With these, a command can call the job's other daemons.
  Address address;
  std::string key_file;
  bool wants_name = false;  // of each process, since nothing else tells it from another job's
  std::vector<Address> some_hosts;  // of the first, for as long as there is no log to list them
  PSET_FIELDS(identity, scheduled, address, key_file, wants_name, some_hosts)
};

// `folder` is the daemon's. If it fails, it leaves the brief note.
[[nodiscard]] Result<> leave_job_note(const Descriptor& folder, const JobNote& note);
// Fails with PSET_NOT_FOUND if there is none or it is damaged, and otherwise if it can't be read.
[[nodiscard]] Result<JobNote> read_job_note(const std::filesystem::path& dir);
// The same, but where the disk can't give it, the daemon is asked.
[[nodiscard]] Result<JobNote> find_job_note(const std::filesystem::path& dir);

// Gives the note of a release up to 0.4.0 its present name, if its checksum shows that it is one.
void adopt_job_note(const std::filesystem::path& dir);

// To join is to take part as one of the job's processes.
enum class Intent : uint8_t { kLook, kTakePart, kJoin };

// Fails with PSET_CONFLICT if the caller is of another job than the directory. A caller that gives
// no name, as in an operator's shell, is let in. But once another job has tried to use the
// directory, callers that could be that job's may only look. It fails with PSET_BAD_ARGUMENT for
// more than a look in another user's directory, and for a join without the name that a job wants.
[[nodiscard]] Result<> check_job(const std::filesystem::path& dir, const JobClaim& caller,
                                 Intent intent);

// The second part of that alone.
[[nodiscard]] Result<> check_uncontested(const std::filesystem::path& dir, const JobClaim& caller);

enum class Obstacle : uint8_t { kAnotherJob, kAnEnd };

// By any job.
[[nodiscard]] bool is_contested(const std::filesystem::path& dir);
// Notes that the caller's job can't have the directory, so that its processes keep out.
void contest(const std::filesystem::path& dir, const JobClaim& caller, Obstacle obstacle);
// Takes away the marks for an end, since the job goes on after all.
void withdraw_contest(const std::filesystem::path& dir);

// connect_at(), and then check_job(). A caller with a name gets PSET_UNREACHABLE if it finds no
// note.
[[nodiscard]] Result<Descriptor> connect_to_job(const std::filesystem::path& dir,
                                                std::string_view socket, const JobClaim& caller,
                                                Intent intent);

}  // namespace pset
