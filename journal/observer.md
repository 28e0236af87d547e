# The observer
