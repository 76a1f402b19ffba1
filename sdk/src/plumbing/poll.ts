export type Abortable = {
  /** Cancels the call, as with `AbortSignal.timeout`. A transaction that has been sent may still be mined. */
  signal?: AbortSignal
}

/** Resolves at the next multiple of an interval, so that concurrent calls poll together, or at once when the signal aborts. */
export function nextTick(interval: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer)
      signal?.removeEventListener('abort', wake)
      resolve()
    }
    // A timer can fire a millisecond early, which must not count as a whole interval.
    const timer = setTimeout(wake, signal?.aborted ? 0 : interval - ((performance.now() + 2) % interval) + 2)
    signal?.addEventListener('abort', wake)
  })
}
