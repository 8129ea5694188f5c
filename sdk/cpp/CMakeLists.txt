cmake_minimum_required(VERSION 3.22)
project(Meridian VERSION 0.1.0 LANGUAGES CXX)

option(MERIDIAN_BUILD_PROGRAMS "Build the example, the benchmark and the programs of the conformance suite" ${PROJECT_IS_TOP_LEVEL})
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(CURL 7.77 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(nlohmann_json 3.11 REQUIRED)
find_path(ASIO_INCLUDE_DIR asio/io_context.hpp REQUIRED)

# The messages of the data API: ledger.proto and what it imports.
set(api_directory "${CMAKE_CURRENT_SOURCE_DIR}/../../api")
set(generated_directory "${CMAKE_CURRENT_BINARY_DIR}/generated")
foreach(name action credential history ledger notification read types)
  list(APPEND proto_files "${api_directory}/meridian/v1/${name}.proto")
  list(APPEND generated_sources "${generated_directory}/meridian/v1/${name}.pb.cc")
  list(APPEND generated_headers "${generated_directory}/meridian/v1/${name}.pb.h")
endforeach()
file(MAKE_DIRECTORY "${generated_directory}")
add_custom_command(
  OUTPUT ${generated_sources} ${generated_headers}
  COMMAND protobuf::protoc "--proto_path=${api_directory}" "--cpp_out=${generated_directory}" ${proto_files}
  DEPENDS ${proto_files}
  VERBATIM)

add_library(meridian_messages OBJECT ${generated_sources})
set_target_properties(meridian_messages PROPERTIES POSITION_INDEPENDENT_CODE ON UNITY_BUILD OFF)
target_compile_features(meridian_messages PRIVATE cxx_std_20)
target_compile_options(meridian_messages PRIVATE -w)
target_include_directories(meridian_messages PRIVATE "${generated_directory}")
target_link_libraries(meridian_messages PRIVATE protobuf::libprotobuf)

file(GLOB sources CONFIGURE_DEPENDS src/*.cc)
add_library(meridian_client STATIC ${sources} $<TARGET_OBJECTS:meridian_messages>)
add_library(Meridian::client ALIAS meridian_client)
set_target_properties(meridian_client PROPERTIES EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_compile_features(meridian_client PUBLIC cxx_std_20)
target_include_directories(meridian_client PUBLIC
  "$<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>" "$<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>")
target_include_directories(meridian_client SYSTEM PUBLIC "$<BUILD_INTERFACE:${generated_directory}>" PRIVATE "${ASIO_INCLUDE_DIR}")
target_link_libraries(meridian_client
  PUBLIC protobuf::libprotobuf
  PRIVATE OpenSSL::SSL CURL::libcurl Threads::Threads "$<BUILD_INTERFACE:nlohmann_json::nlohmann_json>")
# Asio is header-only. In a namespace of its own, it cannot collide with another version in the game.
target_compile_definitions(meridian_client PRIVATE asio=meridian_asio)

set(warning_options -Wall -Wextra -Wpedantic -Wshadow -Wconversion)
target_compile_options(meridian_client PRIVATE ${warning_options})
# In an object file of its own, the feed costs only the programs that use it a dependency on libcurl.
set_source_files_properties(src/feed.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

if(MERIDIAN_BUILD_PROGRAMS)
  add_compile_options(${warning_options})
  add_subdirectory(example)
  add_executable(meridian-benchmark benchmark/main.cc)
  target_link_libraries(meridian-benchmark PRIVATE Meridian::client)
  add_executable(meridian-driver conformance/driver.cc conformance/builders.cc)
  target_include_directories(meridian-driver PRIVATE src)
  target_link_libraries(meridian-driver PRIVATE Meridian::client OpenSSL::Crypto nlohmann_json::nlohmann_json)
  find_package(GTest REQUIRED)
  add_executable(meridian-client-test conformance/client_test.cc)
  target_link_libraries(meridian-client-test PRIVATE Meridian::client GTest::gtest)
endif()

set(package_directory "${CMAKE_INSTALL_LIBDIR}/cmake/Meridian")
configure_package_config_file(cmake/MeridianConfig.cmake.in MeridianConfig.cmake INSTALL_DESTINATION "${package_directory}")
write_basic_package_version_file(MeridianConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS meridian_client EXPORT MeridianTargets)
install(EXPORT MeridianTargets NAMESPACE Meridian:: DESTINATION "${package_directory}")
install(FILES "${PROJECT_BINARY_DIR}/MeridianConfig.cmake" "${PROJECT_BINARY_DIR}/MeridianConfigVersion.cmake" DESTINATION "${package_directory}")
install(DIRECTORY include/ TYPE INCLUDE)
install(FILES ${generated_headers} DESTINATION "${CMAKE_INSTALL_INCLUDEDIR}/meridian/v1")
