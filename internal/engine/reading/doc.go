// Package reading reads a route's two ledgers, each as of one block that most of its nodes have: the contracts' state, balances,
// and what each reference has paid. It also has the configuration and the errors that the packages above it share.
//
// It is the lowest of three packages. Package following tells where a transfer is, package sending pays, and the public package
// client offers the parts of them that an application calls.
package reading
