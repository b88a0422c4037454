# The recipes' replica exited at every start once its subscription had been created again

**Found by** an independent model-run test of the clients.

**How it showed.** After `delete` and `create`, each start ended with `NOT_FOUND`: "the one that now has its name is another". Neither that nor the recipe named a remedy.

**Cause.** The replica loaded its rows again after a seek or an import, but not after this third way in which a position becomes void.

**Fix.** It does so on `NOT_FOUND` from `Subscribe` too. If the name has no subscription, the seek fails before the file is emptied. A position of another name is refused as invalid, so a mistyped name empties nothing.

**Test.** `test.TestReplicaFollowsASubscriptionThatIsCreatedAgain`.
