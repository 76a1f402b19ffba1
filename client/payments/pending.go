package payments

// RefusalPending, with 503, means that a repeat gets a refusal, once that would outlive the database.
const RefusalPending Code = "refusal_pending"
