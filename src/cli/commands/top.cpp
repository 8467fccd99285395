// pset top
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <sstream>
#include <thread>

#include "cli/commands.hpp"
#include "cli/commands/status.hpp"
#include "cli/observer.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

struct TopOptions {
  std::string world;
  Duration interval = std::chrono::seconds(1);
  uint64_t count = UINT64_MAX;
};

// The terminal's alternate screen, with keys read one at a time. Restores everything when it goes.
class Screen {
 public:
  Screen() {
    // Signals come through a descriptor, so that none can end us before the terminal is restored.
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH}) {
      sigaddset(&signals, signal);
    }
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    signals_ = Descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
    tcgetattr(STDIN_FILENO, &saved_);
    termios keys = saved_;
    keys.c_lflag &= ~(ICANON | ECHO);
    tcsetattr(STDIN_FILENO, TCSANOW, &keys);
    show("\x1b[?1049h\x1b[?25l");
  }
  Screen(const Screen&) = delete;
  Screen& operator=(const Screen&) = delete;
  ~Screen() {
    show("\x1b[?25h\x1b[?1049l");
    tcsetattr(STDIN_FILENO, TCSANOW, &saved_);
  }

  // Draws as much of the text as fits.
  static void draw(const std::string& text) {
    winsize size{};
    if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) size = {24, 80};
    std::string frame;
    std::istringstream lines(text);
    std::string line;
    for (int row = 1; row <= size.ws_row; ++row) {
      if (!std::getline(lines, line)) line.clear();
      frame += fmt::format("\x1b[{}H\x1b[K{}", row, line.substr(0, size.ws_col));
    }
    show(frame);
  }

  // Waits for a key, a signal or the limit. False if it is time to quit.
  [[nodiscard]] bool pause(Duration limit) const {
    std::array<pollfd, 2> sources{{{STDIN_FILENO, POLLIN}, {signals_.get(), POLLIN}}};
    poll(sources.data(), sources.size(), std::min<int64_t>(limit.count() / 1000, INT32_MAX));
    if (sources[0].revents != 0) {
      char key = 0;
      return read(STDIN_FILENO, &key, 1) == 1 && key != 'q';
    }
    signalfd_siginfo signal{};
    return sources[1].revents == 0 ||
           (read(signals_.get(), &signal, sizeof signal) > 0 && signal.ssi_signo == SIGWINCH);
  }

 private:
  static void show(const std::string& text) {
    std::fputs(text.c_str(), stdout);
    std::fflush(stdout);
  }

  termios saved_{};
  Descriptor signals_;
};

// A screen has room for few, so those that need an operator come first, and finished ones last.
std::string render_worlds(Json worlds) {
  const auto urgency = [](const Json& world) {
    return world["state"] == "finished" ? 2 : world["state"] == "running" ? 1 : 0;
  };
  std::stable_sort(worlds.begin(), worlds.end(), [&](const Json& one, const Json& other) {
    return urgency(one) < urgency(other);
  });
  return table_of_worlds(worlds);
}

std::string render_frame(const Json& job) {
  if (!job["worlds"].is_null()) return render_job(job) + '\n' + render_worlds(job["worlds"]);
  Json sets = job["sets"];
  std::stable_sort(sets.begin(), sets.end(), [](const Json& one, const Json& other) {
    return one["epoch"] > other["epoch"];
  });
  return render_job(job) + '\n' + table_of_sets(sets);
}

Result<Json> look(const Context& context, const TopOptions& options) {
  try {
    return describe_job(must(find_daemon(context.dir, status_request(options.world))));
  } catch (const Failure& failure) {
    return tl::unexpected(Error{failure.status(), failure.what()});
  }
}

// Goes on through a daemon's restart, and shows the last that was known meanwhile.
void show_live(const Context& context, const TopOptions& options) {
  Screen screen;
  std::string known;
  for (uint64_t frame = 0; frame < options.count; ++frame) {
    const Result<Json> job = look(context, options);
    if (job) known = render_frame(*job);
    const auto time = std::chrono::system_clock::now().time_since_epoch();
    Screen::draw(fmt::format("pset top     {}     q quits\n{}\n{}",
                             format_time(std::chrono::floor<Duration>(time)),
                             job ? "" : "OUT OF DATE: " + printable(job.error().message), known));
    if (!screen.pause(options.interval)) return;
  }
}

void print_frames(const Context& context, const TopOptions& options) {
  for (uint64_t frame = 0; frame < options.count; ++frame) {
    if (frame > 0) std::this_thread::sleep_for(options.interval);
    const Json job = must(look(context, options));
    context.out.print(job, [](const Json& seen) { return render_frame(seen) + '\n'; });
    if (!job["ended"].is_null()) return;
  }
}

int top(const Context& context, const TopOptions& options) {
  if (options.interval < std::chrono::milliseconds(100)) {
    throw Failure(PSET_BAD_ARGUMENT, "--interval must be at least 100ms");
  }
  require_meant_run(context.dir);
  require_world(must(find_daemon(context.dir, {.world = options.world})), options.world);
  const bool terminal = isatty(STDIN_FILENO) != 0 && isatty(STDOUT_FILENO) != 0;
  if (terminal && !context.out.is_json()) {
    show_live(context, options);
  } else {
    print_frames(context, options);
  }
  return kExitOk;
}

}  // namespace

void add_top(Commands& commands) {
  auto [app, options] = commands.add("top", "Show the status and the sets live, newest first", top);
  app.add_option("world", options.world, "Show this world, and not all")->check(refuse_empty);
  add_duration(app, "--interval", options.interval, "Time between updates");
  app.add_option("--count", options.count, "Stop after this many updates");
}

}  // namespace pset::cli
