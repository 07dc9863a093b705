// A cluster's files, with fresh keys, in a folder that lasts as long as this object.
#pragma once

#include <fstream>

#include "base/cluster_file.h"
#include "net/secrets.h"

namespace ringcheck::net {

struct TestCluster : ClusterFile {
  TestCluster() {
    credentials = std::filesystem::temp_directory_path() / ("ringcheck-keys-" + std::to_string(random_id()));
    std::filesystem::create_directory(credentials);
    for (const char* name : {"worker.key", "coordinator.key"}) {
      std::ofstream(credentials / name) << std::string(32, 'k') << random_id();
    }
  }
  ~TestCluster() {
    std::error_code ignored;
    std::filesystem::remove_all(credentials, ignored);
  }
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
};

}  // namespace ringcheck::net
