add_executable(kubernetes_game game.cc)
target_link_options(kubernetes_game PRIVATE -static)
