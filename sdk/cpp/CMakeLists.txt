cmake_minimum_required(VERSION 3.22)
project(Meridian VERSION 0.1.0 LANGUAGES CXX)

option(MERIDIAN_BUILD_PROGRAMS "Build the programs of the conformance suite" OFF)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(Threads REQUIRED)
find_package(OpenSSL 1.1.1 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(nlohmann_json 3.11 REQUIRED)
find_path(ASIO_INCLUDE_DIR asio/io_context.hpp REQUIRED)

# As in Unreal Engine, nothing is built with exceptions or RTTI. A game that has them links the library all the same.
if(MSVC)
  add_compile_options(/EHs-c- /GR-)
  add_compile_definitions(_HAS_EXCEPTIONS=0)
  set(warning_options /W4)
else()
  add_compile_options(-fno-exceptions -fno-rtti)
  set(warning_options -Wall -Wextra -Wpedantic -Wshadow -Wconversion)
endif()

# The messages of the data API: ledger.proto and what it imports. The lite runtime has no reflection and no global registry.
set(api_directory "${CMAKE_CURRENT_SOURCE_DIR}/../../api")
set(generated_directory "${CMAKE_CURRENT_BINARY_DIR}/generated")
set(proto_names ledger)
set(index 0)
set(proto_count 1)
while(index LESS proto_count)
  list(GET proto_names ${index} name)
  file(STRINGS "${api_directory}/meridian/v1/${name}.proto" imports REGEX "^import ")
  list(TRANSFORM imports REPLACE ".*/([a-z_]+)\\.proto.*" "\\1")
  list(APPEND proto_names ${imports})
  list(REMOVE_DUPLICATES proto_names)
  list(LENGTH proto_names proto_count)
  math(EXPR index "${index} + 1")
  list(APPEND proto_files "${api_directory}/meridian/v1/${name}.proto")
  list(APPEND generated_sources "${generated_directory}/meridian/v1/${name}.pb.cc")
  list(APPEND generated_headers "${generated_directory}/meridian/v1/${name}.pb.h")
endwhile()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${proto_files})
file(MAKE_DIRECTORY "${generated_directory}")
add_custom_command(
  OUTPUT ${generated_sources} ${generated_headers}
  COMMAND protobuf::protoc "--proto_path=${api_directory}" "--cpp_out=lite:${generated_directory}" ${proto_files}
  DEPENDS ${proto_files}
  VERBATIM)

add_library(meridian_messages OBJECT ${generated_sources})
set_target_properties(meridian_messages PROPERTIES POSITION_INDEPENDENT_CODE ON UNITY_BUILD OFF)
target_compile_features(meridian_messages PRIVATE cxx_std_20)
target_include_directories(meridian_messages PRIVATE "${generated_directory}")
target_link_libraries(meridian_messages PRIVATE protobuf::libprotobuf-lite)

file(GLOB sources CONFIGURE_DEPENDS src/*.cc)
add_library(meridian_client STATIC ${sources} $<TARGET_OBJECTS:meridian_messages>)
add_library(Meridian::client ALIAS meridian_client)
set_target_properties(meridian_client PROPERTIES EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_compile_features(meridian_client PUBLIC cxx_std_20)
target_include_directories(meridian_client PUBLIC
  "$<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>" "$<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>")
target_include_directories(meridian_client SYSTEM PUBLIC "$<BUILD_INTERFACE:${generated_directory}>" PRIVATE "${ASIO_INCLUDE_DIR}")
target_link_libraries(meridian_client
  PUBLIC protobuf::libprotobuf-lite
  PRIVATE OpenSSL::SSL Threads::Threads "$<BUILD_INTERFACE:nlohmann_json::nlohmann_json>")
# Both libraries are header-only. In namespaces of their own, they cannot collide with other versions in the game.
target_compile_definitions(meridian_client PRIVATE asio=meridian_asio nlohmann=meridian_nlohmann ASIO_NO_EXCEPTIONS ASIO_NO_TYPEID)
target_compile_options(meridian_client PRIVATE ${warning_options})
if(WIN32)
  target_compile_definitions(meridian_client PRIVATE _WIN32_WINNT=0x0A00 NOMINMAX)
  target_link_libraries(meridian_client PRIVATE ws2_32 mswsock crypt32)
endif()

if(MERIDIAN_BUILD_PROGRAMS)
  add_compile_options(${warning_options})
  add_executable(meridian-driver conformance/driver.cc conformance/builders.cc conformance/contracts.cc)
  target_link_libraries(meridian-driver PRIVATE Meridian::client OpenSSL::Crypto nlohmann_json::nlohmann_json)
  find_package(GTest REQUIRED)
  add_executable(meridian-client-test conformance/client_test.cc)
  target_link_libraries(meridian-client-test PRIVATE Meridian::client GTest::gtest ${CMAKE_DL_LIBS})
endif()

set(package_directory "${CMAKE_INSTALL_LIBDIR}/cmake/Meridian")
configure_package_config_file(cmake/MeridianConfig.cmake.in MeridianConfig.cmake INSTALL_DESTINATION "${package_directory}")
write_basic_package_version_file(MeridianConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS meridian_client EXPORT MeridianTargets)
install(EXPORT MeridianTargets NAMESPACE Meridian:: DESTINATION "${package_directory}")
install(FILES "${PROJECT_BINARY_DIR}/MeridianConfig.cmake" "${PROJECT_BINARY_DIR}/MeridianConfigVersion.cmake" DESTINATION "${package_directory}")
install(DIRECTORY include/ TYPE INCLUDE)
install(FILES ${generated_headers} DESTINATION "${CMAKE_INSTALL_INCLUDEDIR}/meridian/v1")
