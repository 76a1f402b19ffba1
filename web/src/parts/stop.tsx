import type { VNode } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import type { Task } from '../task.ts'

/** Most steps take less, and the page should not jump for them. */
const quietMs = 3000

/** The way out of a task that takes long. */
export function StopWaiting({ task: { busy, stop } }: { task: Task }): VNode | null {
  const [isLong, setLong] = useState(false)
  useEffect(() => {
    if (!busy) return setLong(false)
    const timer = setTimeout(setLong, quietMs, true)
    return () => clearTimeout(timer)
  }, [!busy])
  if (!busy || !isLong) return null
  return (
    <button type="button" class="chip" onClick={stop}>
      Stop waiting
    </button>
  )
}
