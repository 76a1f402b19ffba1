/**
 * Gives `work` a signal that aborts with the caller's, or after so many milliseconds. It keeps a timer of its own, because
 * Node 20 may collect an `AbortSignal.timeout` that only `AbortSignal.any` refers to, and that then never fires.
 */
export async function withTimeout<Result>(
  milliseconds: number,
  signal: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<Result>,
): Promise<Result> {
  const attempt = new AbortController()
  const giveUp = () => attempt.abort(new DOMException('The operation was aborted due to timeout', 'TimeoutError'))
  const timer = setTimeout(giveUp, milliseconds)
  try {
    return await work(signal ? AbortSignal.any([signal, attempt.signal]) : attempt.signal)
  } finally {
    clearTimeout(timer)
  }
}
