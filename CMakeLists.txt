cmake_minimum_required(VERSION 3.25)
project(ringcheck VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2")

option(RINGCHECK_TESTS "Build the tests" ON)
# Gains checks of memory, undefined behaviour or races. Off, since the program is then much slower.
# scripts/test turns it on in builds with clang; journal/ci-time.md has their cost.
set(RINGCHECK_SANITIZE "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")
# 19 gains a build where 14 is not packaged. It is not the default, since the examples took 5.3 s with it and
# 4.4 s with 14. Choose it only there. See journal/one-file.md.
set(RINGCHECK_LLVM 14 CACHE STRING "The version of LLVM: 14 or 19")
if(NOT RINGCHECK_LLVM MATCHES "^(14|19)$")
  message(FATAL_ERROR "RINGCHECK_LLVM must be 14 or 19, not '${RINGCHECK_LLVM}'")
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror)
if(RINGCHECK_SANITIZE)
  add_compile_options(-fsanitize=${RINGCHECK_SANITIZE} -fno-sanitize-recover=all -O1 -g1)
  # That check reads a mark before each function that is called, which generated code lacks.
  add_compile_options(-fno-sanitize=function)
  add_compile_definitions(RINGCHECK_SANITIZED)
  add_link_options(-fsanitize=${RINGCHECK_SANITIZE})
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
include(cmake/layers.cmake)
include(cmake/embed.cmake)

# Each folder of src/ and tests/ that has a CMakeLists.txt is part of the build.
file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(RINGCHECK_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  file(GLOB test_folders CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  list(APPEND folders ${test_folders})
endif()
foreach(list_file IN LISTS folders)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/relink.cmake)
include(cmake/install.cmake)
