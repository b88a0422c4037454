// Package editions plays operations on subscriptions against consumers that crash and lag, and checks their
// copies against a model. The catalog, its etcd and the code that opens streams are the real ones.
//
// The model (model_test.go) knows nothing of editions, sessions or positions. It knows the store's writes,
// and what has been promised for each key. There are two kinds of history:
//
//   - A world (simulation_test.go) has one cluster, and an operator who knows what each operation must give.
//   - A deployment (clusters_test.go) has two, whose pullers crash and whose etcds are lost or restored.
//
// To try more histories, to read one, or to see that the model can fail:
//
//	go test ./test/editions -seeds 1000 -cluster-seeds 1000
//	go test ./test/editions -seeds 1000 -v -run 'TestCopiesStayExact/seed_417$'
//	go test ./test/editions -cluster-seeds 1000 -v -reduce -run 'TestTwoClusters/seed_417$'
//	go test ./test/editions -cluster-seeds 1000 -v -mutants -run TestTheModelFails
package editions
