// A copy of a cluster has the same keys and the same first entries, so it must not share a bookmark with its
// original. It has another file, so a bookmark goes by the path of that. Addresses and keys may change, above
// all when a backup is restored. But two files with the same key and addresses are of one cluster, so a link
// of that name leads to the bookmark that was last used with them, and a link beside each bookmark leads
// back.
#include "cli/bookmark_path.h"

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/bookmark_file.h"
#include "base/error.h"
#include "coordinator/common/encoding.h"
#include "net/certificates.h"

namespace ringcheck::cli {
namespace {

namespace fs = std::filesystem;

fs::path state_folder() {
  const auto variable = [](const char* name) {
    return fs::path(std::getenv(name) == nullptr ? "" : std::getenv(name));
  };
  const fs::path state = variable("XDG_STATE_HOME");
  return (state.is_absolute() ? state : variable("HOME") / ".local" / "state") / "ringcheck";
}

// Its certificate is signed afresh whenever cluster.json is written.
std::string key_of_authority(const ClusterFile& cluster) try {
  return net::key_digest(net::certificates_in(cluster.authority, "")[0]);
} catch (const InputError&) {
  return {};  // Plain HTTP needs none.
}

fs::path target_of(const fs::path& link) {
  std::error_code ignored;
  const fs::path name = fs::read_symlink(link, ignored);
  return name.empty() ? name : link.parent_path() / name;
}

void point_at(const fs::path& link, const fs::path& target) {
  if (target_of(link) == target) return;
  std::error_code ignored;
  fs::create_directories(link.parent_path(), ignored);
  fs::remove(link, ignored);
  fs::create_symlink(target.parent_path() == link.parent_path() ? target.filename() : target, link, ignored);
}

fs::path link_back_from(const fs::path& bookmark) { return bookmark.string() + ".of"; }
fs::path link_to_file_of(const fs::path& bookmark) { return bookmark.string() + ".file"; }

// A folder of `up` and its copy can take turns on the same ports, and each has its own disks.
bool are_of_two_folders(const fs::path& one, const fs::path& other) {
  const fs::path first = one.parent_path() / "coordinator-0";
  const fs::path second = other.parent_path() / "coordinator-0";
  std::error_code ignored;
  return !other.empty() && exists(first, ignored) && exists(second, ignored) &&
         !equivalent(first, second, ignored);
}

}  // namespace

fs::path bookmark_path(const fs::path& file, const ClusterFile& cluster) {
  const fs::path folder = state_folder();
  if (!folder.is_absolute()) return {};
  const auto path_for = [&](const std::string& name) {
    return folder / ("bookmark-" + coordinator::content_hash(name));
  };
  const std::string name = fs::absolute(file).lexically_normal();
  const std::string addresses = nlohmann::json(cluster).at("coordinators").dump();
  fs::path own = path_for(name);
  const fs::path last_used = path_for(key_of_authority(cluster) + addresses);
  fs::path last = target_of(last_used);
  if (last.empty()) last = target_of(path_for(cluster.authority + addresses));  // As 0.7.0 named it.
  if (!last.empty() && last != own && !are_of_two_folders(name, target_of(link_to_file_of(last)))) {
    const bool is_still_ours = target_of(link_back_from(last)) == last_used;
    BookmarkFile::inherit(last, own,
                          is_still_ours ? fs::copy_options::update_existing : fs::copy_options::none);
  }
  point_at(last_used, own);
  point_at(link_back_from(own), last_used);
  point_at(link_to_file_of(own), name);
  const fs::path of_release_050 = path_for(name + addresses);
  BookmarkFile::inherit(of_release_050, own);
  return own;
}

}  // namespace ringcheck::cli
