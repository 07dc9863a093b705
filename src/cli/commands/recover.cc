// `ringcheck found`, `rejoin` and `restore`: the operator's word to a coordinator that waits at the start
// gate.
#include <fmt/format.h>

#include <cstdlib>
#include <thread>

#include "base/error.h"
#include "base/printable.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/local_cluster.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "coordinator/api/access.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/folder.h"
#include "coordinator/common/home.h"
#include "coordinator/common/small_file.h"
#include "coordinator/common/word.h"
#include "coordinator/etcd/high_water.h"

namespace ringcheck::cli {
namespace {

constexpr const char* kRenewTokens =
    "delete credentials/token and run `ringcheck credentials` or `ringcheck up` for a new one, and "
    "`ringcheck token NAME` for each user once the cluster is ready.";

void require_job_store(const std::filesystem::path& dir) {
  if (!coordinator::holds_job_store(dir)) {
    throw InputError(
        fmt::format("{} holds no job store. Give the folder that the refusal names.", dir.string()));
  }
}

// Gives whether a running coordinator took the word.
bool leave_word(const std::filesystem::path& dir, const char* name) {
  using namespace std::chrono_literals;
  coordinator::give_word(dir / name);
  const auto deadline = coordinator::Clock::now() + 5s;
  while (std::filesystem::exists(dir / name)) {
    if (coordinator::Clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

std::shared_ptr<std::string> add_folder_option(CLI::App& app) {
  auto dir = std::make_shared<std::string>();
  app.add_option("--dir", *dir, "That coordinator's folder, on this machine")->type_name("DIR")->required();
  return dir;
}

Action define_found(CLI::App& app) {
  app.footer("Run it for one coordinator. It has no effect if another holds a job store.");
  return [dir = add_folder_option(app)] {
    const std::filesystem::path folder = std::filesystem::absolute(*dir);
    if (coordinator::holds_job_store(folder)) {
      throw InputError(fmt::format("{} holds a job store. A new cluster needs three empty folders.", *dir));
    }
    std::error_code error;
    if (std::filesystem::create_directory(folder, error)) coordinator::give_to_owner_of_folder(folder);
    if (error) throw InputError(fmt::format("Cannot make the folder {}: {}.", *dir, error.message()));
    coordinator::give_word(folder / coordinator::kFoundFile);
    print_output(
        fmt::format("A new cluster is founded once all three coordinators run with empty folders. Every "
                    "token made until then is void:\n{}\n",
                    kRenewTokens));
    return ExitStatus::kOk;
  };
}

Action define_rejoin(CLI::App& app) {
  app.footer("Never do this for a folder that was put back from a backup: it could erase acknowledged jobs.");
  return [dir = add_folder_option(app)] {
    require_job_store(*dir);
    const std::filesystem::path file = std::filesystem::path(*dir) / coordinator::kRejoinFile;
    if (!leave_word(*dir, coordinator::kRejoinFile)) {
      std::filesystem::remove(file);
      throw InputError(fmt::format("No coordinator is running in {}. Start it first.", *dir));
    }
    if (const std::string refusal = coordinator::take_answer(file); !refusal.empty()) {
      throw InputError(
          fmt::format("The coordinator cannot rejoin: {}. It needs no word once the others are back, or have "
                      "been replaced.",
                      printable(refusal)));
    }
    print_output("The coordinator takes its disk as current, and starts as soon as another confirms it.\n");
    return ExitStatus::kOk;
  };
}

// A coordinator's host has the key, but need have no token. Empty if this user cannot read the key.
std::string passing_token(const ClusterFile& cluster) try {
  constexpr int64_t kLifetimeMs = 3'600'000;
  const int64_t now_ms = coordinator::unix_time_ms();
  return coordinator::make_token(cluster.coordinator_key(),
                                 {"restore", coordinator::Role::kReader, now_ms, now_ms + kLifetimeMs});
} catch (const InputError&) {
  return {};
}

// Asks each coordinator once. A stopped one cannot tell later whether the other two were working now. Throws
// if a cluster is known, but this user cannot ask it.
bool is_seen_to_serve(ClientOptions options, const std::filesystem::path& dir) {
  // The variable may be meant for another cluster.
  const char* const of_shell = std::getenv("RINGCHECK_CLUSTER");
  const bool is_typed = !options.cluster.empty() && (of_shell == nullptr || options.cluster != of_shell);
  if (const auto noted = coordinator::noted_cluster_file(dir); !is_typed && exists(noted))
    options.cluster = noted;
  if (options.cluster.empty()) {
    print_note("No cluster is named, so nobody was asked whether the other coordinators work.");
    return false;
  }
  options.patience_s = std::max(options.patience_s, 0.001);
  options.token = passing_token(read_cluster_file(options.cluster));
  try {
    Client(options).get_bytes("/jobs?limit=1");
    print_note(fmt::format("The cluster of {} serves.", printable(options.cluster)));
    return true;
  } catch (const ApiError& error) {
    if (error.code == "unreachable") return false;
    throw InputError(
        fmt::format("Nothing is restored, since the cluster of {} may be working: {}\nRun this as a "
                    "user who may read its coordinator.key.",
                    options.cluster, error.what()));
  }
}

Action define_restore(CLI::App& app) {
  app.footer(
      "It has no effect if the cluster serves, or if another disk holds more. It asks the cluster that DIR "
      "last ran in, or that of --cluster. Otherwise it voids all tokens, even if the disks are sound. Jobs "
      "that this disk lacks are lost.");
  auto options = std::make_shared<ClientOptions>();
  const auto dir = add_folder_option(app);
  add_client_options(app, *options);
  return [dir, options] {
    require_job_store(*dir);
    const bool lacks_its_mark =
        coordinator::HighWater(std::filesystem::path(*dir) / coordinator::Folder::kDataName)
            .on_disk()
            .entries == 0;
    const bool is_needless = is_seen_to_serve(*options, *dir);
    const bool taken = !is_needless && leave_word(*dir, coordinator::kRestoreFile);
    const std::string refusal =
        is_needless ? coordinator::kNeedlessRestore
                    : coordinator::take_answer(std::filesystem::path(*dir) / coordinator::kRestoreFile);
    if (!refusal.empty()) {
      print_output(printable(refusal) + ".\n");
      return ExitStatus::kOk;
    }
    if (lacks_its_mark) print_note(std::string(coordinator::kLacksItsMark) + ".");
    print_output(fmt::format(
        "{}If it takes effect, this disk refills the two others. Job ids then jump ahead, and "
        "every token made until then is void:\n"
        "{}\n",
        taken ? "" : "This takes effect once all three coordinators run, unless another disk holds more.\n",
        kRenewTokens));
    return ExitStatus::kOk;
  };
}

const Command kFound("found", Section::kOperate, "Found a new cluster on three empty folders", define_found);
const Command kRejoin("rejoin", Section::kOperate,
                      "Let a coordinator that crashed go on while another is away", define_rejoin);
const Command kRestore("restore", Section::kOperate, "Rebuild the job store from one coordinator's disk",
                       define_restore);

}  // namespace
}  // namespace ringcheck::cli
