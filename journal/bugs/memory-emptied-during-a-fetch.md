# The world hung after /dev/shm was emptied during a fetch

- **Found by.** A model tester.
- **Showed.** The only spare lacked room, and an operator cleared its `/dev/shm`. No rank started.
- **Cause.** Only a new world makes the store's folder again, and the watch that asks for one began only with the ranks.
- **Fix.** The watch begins with the world.
- **Cost.** None known.
- **Test.** `test_a_spare_whose_memory_is_emptied_while_it_fetches_begins_again`.
