mod fleet;
mod laggards;
mod retired;
mod sites;
