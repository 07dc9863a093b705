// The note holds the folder's own path, a zero byte and the path of the cluster file.
#include "coordinator/common/home.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/durable_file.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHomeFile = "home";

}  // namespace

void note_cluster_file(const fs::path& dir, const fs::path& cluster_file) try {
  const fs::path file = fs::absolute(cluster_file);
  if (noted_cluster_file(dir) != file)
    write_durably(dir / kHomeFile, fs::canonical(dir).string() + '\0' + file.string(), 0644);
} catch (const std::system_error& error) {
  spdlog::warn("`ringcheck restore` will need --cluster: {}", error.what());
}

fs::path noted_cluster_file(const fs::path& dir) {
  std::ifstream note(dir / kHomeFile);
  std::string place;
  std::string file;
  std::getline(std::getline(note, place, '\0'), file, '\0');
  return place == fs::canonical(dir) ? file : "";
}

}  // namespace ringcheck::coordinator
