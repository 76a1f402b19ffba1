package client

import (
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/transfer"
)

var (
	// ErrRefused means that the call sent nothing, for the reason given with it. An earlier attempt may still be in the mempool.
	ErrRefused = reading.ErrRefused

	// ErrUnconfirmed means that a transaction was submitted to a node, and may or may not be included.
	ErrUnconfirmed = reading.ErrUnconfirmed

	// ErrUnknown means that the nodes show no such transfer. An *UnknownError matches it, and says up to which blocks.
	ErrUnknown = reading.ErrUnknown

	// ErrCannotTell means that the nodes are behind, disagree or cannot be reached. Ask again, or list other nodes.
	ErrCannotTell = reading.ErrCannotTell

	// ErrReorged means that a reorg removed a transaction from the ledger, and the nodes no longer show it.
	ErrReorged = reading.ErrReorged

	// ErrTooLarge means that the nodes take no transaction as large as a batch. Send its orders in smaller ones.
	ErrTooLarge = reading.ErrTooLarge

	// ErrRetired comes with the refusal of a deposit on a route that takes no more.
	ErrRetired = sending.ErrRetired

	// ErrOtherRoute comes with the refusal of a reference that belongs to another route, or that needs its route to be named with On.
	ErrOtherRoute = transfer.ErrOtherRoute

	// ErrMissingFeature comes with the refusal of an order that the route's contracts are too old for.
	ErrMissingFeature = bridge.ErrMissingFeature

	// ErrMoved means that the deployment file is out of date.
	ErrMoved = reading.ErrMoved

	// ErrVersion1 means that a transaction belongs to the bridge that this one took over, whose logs do not show how it ended.
	ErrVersion1 = reading.ErrVersion1

	// ErrStaleAuthorization comes with ErrRefused or ErrUnconfirmed. The ledger shows the order unpaid, and takes it only if it is signed again.
	ErrStaleAuthorization = reading.ErrStaleAuthorization

	// ErrFailingAuthorization comes with ErrUnconfirmed. Each further Submit would cost the sponsor more gas.
	ErrFailingAuthorization = reading.ErrFailingAuthorization

	// ErrMayHaveArrived comes with ErrRefused. A transfer like the order was delivered, and a deep reorg erased its reference. See Order.NewSince.
	ErrMayHaveArrived = following.ErrMayHaveArrived
)

// These match a *UsedError.
var (
	// ErrUsed means that a reference has been used. It matches every *UsedError, which lists the references.
	ErrUsed = reading.ErrUsed

	// ErrConflict comes with ErrUsed. A reference has paid another recipient or amount.
	ErrConflict = reading.ErrConflict

	// ErrCancelled comes with ErrUsed. A reference has been cancelled.
	ErrCancelled = reading.ErrCancelled

	// ErrExpired comes with ErrUsed. A number is behind its window, so the ledger no longer says whether it was paid.
	ErrExpired = reading.ErrExpired
)
