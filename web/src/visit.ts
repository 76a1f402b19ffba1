import { type Context, createContext } from 'preact'
import type { Site } from './data.ts'
import type { Connection } from './wallet.ts'

/** The site and the visitor's account, for parts deep in a page. */
export const Visit: Context<{ site?: Site; connection?: Connection }> = createContext({})
