#include "launch/pmix/in_place_addresses.hpp"

#include <algorithm>
#include <stdexcept>

#include "launch/membership/async_calls.hpp"
#include "launch/membership/read_world.hpp"

namespace pset::launch {

AddressBook::AddressBook(World block) : block_(std::move(block)) {
  const pset_options options{.directory = block_.in_place->dir.c_str(), .role = PSET_ROLE_OBSERVER};
  pset_process* process = nullptr;
  pset_request* request = nullptr;
  if (pset_attach_start(&options, PSET_FOREVER, &process, &request) != PSET_OK) {
    throw std::runtime_error(pset_error_message());
  }
  observer_.reset(process);
  watch_.reset(request);
  deaths_.emplace(block_, *observer_);
}

void AddressBook::add_own(uint32_t rank, std::string address) {
  own_.entries.push_back({rank, std::move(address)});
}

void AddressBook::watch(Poller& poller) {
  poller.add(pset_descriptor(observer_.get()), [] {});
  if (fence_) poller.add(fence_->descriptor(), [] {});
}

std::vector<uint32_t> AddressBook::serve() {
  pset_acknowledge(observer_.get());
  follow_versions();
  exchange();
  reply();
  std::vector<uint32_t> dead = deaths_->take();
  // Spares have no peers, and ranks that are still in MPI_Init can't take the news.
  if (!has_had_member_ || !has_own_addresses()) dead.clear();
  return dead;
}

void AddressBook::follow_versions() {
  for (pset_status status = PSET_OK; status == PSET_OK && !over_;) {
    OwnedResult next;
    status = advance(watch_, next, [&](pset_request** out) {
      return pset_wait_start(observer_.get(), PSET_FOREVER, out);
    });
    if (next.view != nullptr) take_version(*next.view);
    over_ = status != PSET_OK && !is_passing(status);
  }
  if (OwnedResult latest; latest_ && collect(latest_, latest) == PSET_OK) {
    take_version(*latest.view);
    for (Question& question : questions_) {
      if (question.check == Question::Check::kAsked) question.check = Question::Check::kDone;
    }
  }
}

// A version with vacancies counts too: a rank may need an address to get out of MPI.
void AddressBook::take_version(const pset_view& view) {
  const SetHandle set = set_in(view, block_.set.name);
  if (!set || pset_set_version(set.get()) <= version_) return;
  if (version_ == 0) deaths_->note_members(view);
  version_ = pset_set_version(set.get());
  fence_.reset();
  due_.reset();
  if (!has_own_member(*set)) return;
  has_had_member_ = true;
  due_ = {{block_.set.name, Version(version_)}, pset_set_stamp(set.get())};
}

bool AddressBook::has_own_member(const pset_set& set) const {
  bool found = false;
  for_each_member_run(*observer_, set, [&](const MemberRun& run) {
    if (!run.first || run.first->launch != 0) return;
    const auto own = std::ranges::lower_bound(block_.local, run.first->rank, {}, &LocalRank::rank);
    found = found || (own != block_.local.end() && own->rank < run.first->rank + run.count);
  });
  return found;
}

void AddressBook::exchange() {
  if (due_ && !fence_ && has_own_addresses()) {
    const Result<> given =
        fence::Client::open(block_.in_place->dir, *due_).and_then([&](fence::Client opened) {
          return fence_.emplace(std::move(opened)).give(encode(own_));
        });
    if (!given) throw std::runtime_error(given.error().message);
  }
  if (!fence_) return;
  const Result<std::optional<fence::Gathered>> taken = fence_->take();
  if (taken && !*taken) return;
  due_.reset();
  if (!taken) {
    if (taken.error().status == PSET_BAD_ARGUMENT) throw std::runtime_error(taken.error().message);
    for (Question& question : questions_) question.check = Question::Check::kDue;
    return fence_.reset();
  }
  addresses_.clear();
  for (const fence::Part& part : (*taken)->parts()) {
    Page page = decode<Page>(part.bytes).value_or(Page());
    for (Entry& entry : page.entries) addresses_[entry.rank] = std::move(entry.address);
  }
}

// A rank waits for its reply inside Open MPI's progress loop, where no revocation reaches it.
void AddressBook::reply() {
  std::erase_if(questions_, [&](const Question& question) {
    const auto known = addresses_.find(question.rank);
    const bool hopeless = over_ || (!due_ && question.check == Question::Check::kDone);
    if (known == addresses_.end() && !hopeless) return false;
    question.reply(known == addresses_.end() ? std::nullopt : std::optional(known->second));
    return true;
  });
  // A smaller set can meet before the launchers' has all its ranks, and so its first version.
  if (questions_.empty() || version_ == 0 || due_ || latest_) return;
  pset_request* request = nullptr;
  pset_latest_start(observer_.get(), PSET_FOREVER, &request);
  latest_.reset(request);
  for (Question& question : questions_) question.check = Question::Check::kAsked;
}

}  // namespace pset::launch
