add_executable(kubernetes_game game.cc)
target_link_options(kubernetes_game PRIVATE -static)

add_test(NAME kernel.kubernetes COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${PROJECT_BINARY_DIR})
set_tests_properties(kernel.kubernetes PROPERTIES LABELS kernel PROCESSORS ${namespace_cores} TIMEOUT 1200 COST 70
                                                  SKIP_RETURN_CODE 77)
