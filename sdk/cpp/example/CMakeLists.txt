# A project of its own, which uses the installed package.
cmake_minimum_required(VERSION 3.22)
project(MeridianGameServer LANGUAGES CXX)

find_package(Meridian REQUIRED)
add_executable(meridian-gameserver main.cc)
target_link_libraries(meridian-gameserver PRIVATE Meridian::client)
